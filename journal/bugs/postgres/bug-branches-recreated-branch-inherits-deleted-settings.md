# A re-created branch got the deleted branch's settings

- **Found by:** a model that tested the fixes for 0.4.0 on real processes.
- **Symptom:** a running branch was deleted and created again. Its new primary had the old one's `pg_hba.conf` and `ALTER SYSTEM` values.
- **Cause:** the old primary took the new identity for that of `archive create`, and uploaded its metadata there.
- **Fix:** a node adopts another archive on its URL only once the log's leader has verified it, as for another URL.
- **Test:** `primary_writes_nothing_into_an_archive_that_its_log_refuses`.
