# Batches with a truncation passed memory pushback until the index was full

- **Found by:** a model testing the log
- **Symptom:** Batches that each created 2,000 files and truncated one were saved until every worker had stopped indexing. The workers never
  reached the later drops.
- **Cause:** A worker reported a reserve of memory up to the very point at which it stops indexing new pages.
- **Fix:** During one shortage of memory, the leader exempts only 256 KiB of page records, counting at most 32 bytes for each. That
  includes the earlier batches that a truncation takes along.
- **Failed attempt:** Ending the reported reserve 6 MiB earlier. At the smallest `memory_limit` a process is often past that point when
  pushback starts, so page images that add nothing to the index were refused too.
- **Test:** `exempt_batches_with_new_pages_leave_memory_to_reach_a_later_truncation`.
- **Cost:** Past that bound, a truncation with or behind page records waits, even if their pages exist. A burst of ordinary appends can
  still fill the index before pushback starts.
