# WAL with a zeroed record is saved

- **Found by:** a model testing the core.
- **Symptom:** A direct append lost the record, and its page was stale.
- **Cause:** The splitter skipped any zeros, and did not follow `xl_prev`.
- **Fix:** In a new batch, zeros must be the padding after a segment switch, and each record must link to the one before.
  Saved batches split as before. A [later fix](bug-wal-continuity-across-batches.md) checks across batches.
- **Test:** `new_batch_with_a_zeroed_or_missing_record_is_refused`.
- **Cost:** One comparison for each record on the leader.
