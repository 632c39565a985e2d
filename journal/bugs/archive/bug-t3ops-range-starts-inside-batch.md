# `archive range` printed an oldest position inside a batch

- **Found by:** a model testing the operator's tools.
- **Symptom:** with batches of 6.75 MB, `export` and `restore` refused the oldest position in 97 of 200 calls.
- **Cause:** it was a snapshot's end, which is a worker's received position, and a worker receives a large batch in parts.
- **Fix:** the command rounds it up to the end of its batch.
- **Test:** `range_starts_at_a_batch_end_if_a_snapshot_ends_inside_a_batch`.
- **Cost:** at most one segment download.
