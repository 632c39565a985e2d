# Retention deleted a good snapshot for a damaged one

- **Found by:** a model reading the code.
- **Symptom:** with a missing or damaged pack in the newest snapshot, a pass deleted the previous snapshot and its log, and no position was
  restorable.
- **Cause:** the manifest alone was taken as proof of the replacement.
- **Fix:** before it deletes a snapshot, or the first log of a database that started empty, retention reads the replacing blocks and verifies their
  checksums. Damage fails the pass until a later snapshot replaces both.
- **Test:** `damaged_snapshot_supersedes_neither_a_snapshot_nor_the_log`.
- **Cost:** the log leader downloads each snapshot once, which is up to as many bytes as the log has. Ages do not advance during that time, so objects
  expire later. Neither was measured.
