# Re-replication filled the survivors' memory

- **Found by:** a model testing the core.
- **Symptom:** with one of three page servers down, the others copied every shard, and all writes stopped.
- **Cause:** a load checked CPU and disk space, but not memory.
- **Fix:** a serving worker starts no load from a memory usage of 0.75, where writers are throttled, and cancels one at 0.85. It reports
  `repair_deferred`. A load of shards without any copy, or on a worker that serves nothing, stops only at `memory_limit`.
- **Test:** `shards_that_do_not_fit_in_memory_stop_no_writer`.
- **Cost:** such shards keep one copy, and a drain does not finish, until memory is added.
