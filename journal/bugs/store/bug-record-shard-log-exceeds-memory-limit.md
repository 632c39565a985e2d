# Sorting the archived log took a page server past `memory_limit`

- **Found by:** a model checking clients' recorded requests.
- **Symptom:** with 64 workers in the shard map, a server with 72 MiB peaked at 79-83 MiB.
- **Cause:** the job took a fixed 32 MiB and two segments, faster than the page cache could shrink.
- **Fix:** the job takes at most an eighth of a store's share, and keeps the previous segment only if the next may overlap it. The caches
  shrink before it starts, as they do before a rebuild. Without room, the chunk is skipped.
- **Test:** `sorting_the_archived_log_takes_its_memory_from_the_cache`.
- **Cost:** a rebuild reads whole segments for a skipped chunk.
