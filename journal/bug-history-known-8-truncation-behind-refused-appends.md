# A truncation hung behind refused appends

- **Found by:** a model checking records of requests
- **Symptom:** A truncation behind 329 KB of its writer's appends had no outcome.
- **Cause:** Those appends counted against a 256 KiB budget. On a full disk, a worker also indexed no page record, so it never reached a
  truncation behind one. Limits that the shortage itself causes, such as the receive lag, applied to truncations too.
- **Fix:** A truncation takes up to 1 MiB of earlier appends along, and passes those limits. Progress replies name its end, and a worker
  spends its reserve of disk space to reach it.
- **Test:** `truncations_with_page_records_pass_memory_pushback`, `truncation_behind_page_records_frees_a_full_disk`,
  `truncation_frees_a_disk_that_another_process_filled_under_load`.
- **Cost:** One optional field in progress replies. Behind more than 1 MiB a truncation still waits, and needs a new writer: a whole 64 MiB
  window would not fit in any reserve. On a server with very little memory, even 1 MiB of sparse new pages may not.
