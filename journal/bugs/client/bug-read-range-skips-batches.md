# `read_range` after `read_batch` skipped batches

- **Found by:** a model testing the operator's tools and the clients.
- **Symptom:** 9 of 10 batches were never returned.
- **Cause:** `read_range` ignored the rest of the frame that `read_batch` had begun.
- **Fix:** it returns that rest first.
- **Test:** `range_continues_after_the_last_batch_that_was_read`.
- **Cost:** none.
