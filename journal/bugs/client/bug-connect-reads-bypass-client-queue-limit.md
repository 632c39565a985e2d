# Some reads bypassed the client's limit on requests in progress

- **Found by:** a model testing the clients on real processes.
- **Symptom:** With 20,000 calls of `get_file_size` in progress for 2.5 s, another was admitted and waited for its whole timeout.
- **Cause:** Only requests for pages entered the queue. Reads without a position were also uncounted while they waited for the log.
- **Fix:** Both enter it. Each kind has its own share, so that one unavailable shard does not refuse them.
- **Test:** `every_kind_of_read_counts_against_the_limit_on_reads_in_progress`.
- **Cost:** Two atomic operations in each such read.
