# One batch took page servers past `memory_limit`

- **Found by:** a model checking clients' recorded requests.
- **Symptom:** a batch that writes and drops 420,000 files took a server with 160 MiB to 301 MiB.
- **Cause:** a worker that was in sync, or had nothing pending, indexed past its store's share without any bound. A drop of a large file
  also made all its pages active at once.
- **Fix:** the worker measures the process before each step. At 8 MiB for each worker below the limit, it waits for history to expire, and
  reports `page_memory_full`. With no history left it takes only steps that add no page. A drop removes settled pages only while there is
  memory, or once the horizon has passed it, and then settles them at once. File sizes and the expiry queue are smaller, so 600,000 changed
  pages fit in 128 MiB.
- **Rejected:** dropping history early breaks the promise of `history`. The leader cannot refuse the batch, because it does not know which
  pages are new.
- **Test:** `batch_whose_history_exceeds_the_memory_limit_is_indexed_as_it_expires`,
  `batch_over_600_000_pages_stays_within_the_memory_limit`, `dropping_a_large_file_stays_within_the_memory_limit`.
- **Cost:** reads behind a batch whose history does not fit are refused as not yet received for up to `history`. If the index alone does not
  fit, the worker stays behind until `memory_limit` is raised.
