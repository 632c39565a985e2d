# A stalled reader of standard error stopped a node

- **Found by:** a model testing process faults.
- **Symptom:** with a full pipe as standard error, an election never finished.
- **Cause:** each log line was written on the calling thread.
- **Fix:** one thread writes the lines. Beyond a backlog of 1 MiB they are dropped and counted.
- **Test:** `replica_serves_while_nobody_reads_its_standard_error`.
- **Cost:** one thread. A process that is killed can lose its last lines.
