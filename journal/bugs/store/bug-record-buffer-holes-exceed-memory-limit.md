# Holes between record buffers took a page server past `memory_limit`

- **Found by:** an intermittent failure of `disk_that_is_slower_than_the_log_costs_bounded_memory`, at 128.07 of 128 MiB.
- **Symptom:** with the server paused for half of the time, the arena reached 88 MiB instead of 63 MiB, just after the disk became fast.
- **Cause:** ingest compared only the blocks in use with the arena's limit. Buffers that grow together leave holes in each smaller size
  class, and a worker that is behind gives their compaction 100 us in every 2 ms.
- **Fix:** ingest pauses while the buffers occupy more slabs than the limit and compaction can free some.
- **Test:** `holes_between_record_buffers_pause_ingest_until_they_are_compacted`.
- **Cost:** short pauses of ingest at the memory limit.
