# A primary on a read-only file system refused every session, and was not replaced

- **Found by:** a model that compared public reports of other systems.
- **Symptom:** Nothing took over from such a primary.
- **Cause:** The probe ends before a session opens a file, and an idle primary writes nothing.
- **Fix:** Each probe also opens `pg_control` for writing. A failure counts as a hang.
- **Test:** `primary_that_accepts_no_session_is_replaced`, which makes that file read-only. No test remounts a file system.
