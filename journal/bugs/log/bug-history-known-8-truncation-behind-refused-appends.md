# A truncation hung behind refused appends

- **Found by:** a model checking records of requests
- **Symptom:** A truncation behind 329 KB of its writer's appends had no outcome.
- **Cause:** Those appends counted against a 256 KiB budget. On a full disk, a worker also indexed no page record, so it never reached a
  truncation behind one. Limits that the shortage itself causes, such as the receive lag, applied to truncations too.
- **Fix:** A truncation takes up to 1 MiB of earlier appends along, and passes those limits. Progress replies name its end, and a worker
  spends its reserve of disk space to reach it.
- **Test:** `truncations_with_page_records_pass_memory_pushback`, `truncation_behind_page_records_frees_a_full_disk`,
  `truncation_frees_a_disk_that_another_process_filled_under_load`.
- **Failed attempt:** Under memory pushback, 0d0d1a8 limited only the earlier appends' page records, and not their bytes. A model testing it passed
  11 MB of truncations that way, which stopped every copy with `page_memory_full`. It was reverted.
- **Cost:** One optional field in progress replies. Behind more than 1 MiB a truncation still waits, and needs a new writer.
- **Not fixable:** A truncation behind pages that no reserve holds, or behind a full window of 64 batches, needs a new writer. To save it, the log
  would have to break the writer's order, or a worker its `memory_limit`. A larger window only moves the bound.
