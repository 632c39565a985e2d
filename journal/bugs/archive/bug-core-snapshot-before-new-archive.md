# A snapshot from before a new archive's log blocked its range

- **Found by:** a model testing the core
- **Symptom:** A lagging server wrote a snapshot that the new archive's log does not continue, and no position was restorable.
- **Cause:** Any snapshot counted as present, wherever it started.
- **Fix:** A worker writes none before it has received the archive's first position, and an earlier snapshot counts as missing.
- **Test:** `snapshot_from_before_a_new_archive_is_taken_again`.
- **Cost:** None.
