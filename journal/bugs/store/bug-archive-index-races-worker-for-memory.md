# The archive's index and a worker counted on the same free memory

- **Found by:** a model, with the reproduction of [an earlier bug](bug-history-large-batch-exceeds-memory-limit.md).
- **Symptom:** one 20 MB batch that writes and drops 420,000 files took the server that builds the index to 208 and 213 MiB, with a `memory_limit` of 160 MiB. The other server, and both under `no_archive`, stayed at 149 MiB.
- **Cause:** the batch was archived within a second, while the worker needed several to index it. The job found room at its start, and the worker then took that room.
- **Fix:** a job starts only for log that every worker with a ready shard has indexed.
- **Rejected:** a reservation, which a paused job would hold for a whole burst. Cancelling a job near the limit, which a full page cache could repeat without end.
- **Test:** `index_of_the_archive_takes_no_memory_that_a_large_batch_needs`. It failed 4 of 4 runs without the fix. With one log replica and one server, the race showed in only 1 of 3.
- **Remaining case:** a second such batch can arrive while a job still allocates. The job's estimate also counts only the log's bytes, not its truncations.
