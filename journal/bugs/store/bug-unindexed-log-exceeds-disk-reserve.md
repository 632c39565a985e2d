# A lagging page server never reached the truncation that would free its disk

- **Found by:** A model, after `truncation_frees_a_disk_that_another_process_filled_under_load` hung in CI. With eight runs at once on four CPUs, 6 of the first 8 hung.
- **Symptom:** Another process filled the disk. A truncation of 100 MiB was saved, but writes stayed stopped with `resource_exhausted`.
- **Cause:** A worker indexes the log in order, and half of its 16 MiB reserve is for the records before a truncation. The leader bounded only the records
  that it admitted with the truncation. The log that was saved earlier had a bound in time, not in bytes. The stuck workers had used their 8 MiB, and
  were still 2 to 38 MB behind. 0.3.0 has the same bug.
- **Fix:** A serving worker with under 2 GiB of usable space reports a limit on its receive lag: 1/32 of that space, and at least an eighth of its reserve.
  So the lag shrinks to what the reserve holds as the disk fills.
- **Test:** `truncation_frees_a_disk_that_was_filled_while_its_server_lagged`.
- **Cost:** On such a disk, a lagging in-sync copy slows writers even if the other copy is current. The least limit is 2 MiB for each report, or about 100 MB/s for each worker.
- **Rejected:** A limit of 2 MiB on every disk would cap all writers. A reserve of `max_apply_lag` would take 105 GB. Skipping the records that a later truncation
  removes would leave wrong pages at the positions in between, and would not help with another file's records.
- **Wrong guess:** That this release's changes to replay had caused it. The stuck workers had no pending page.
- **Remains:** The limit exceeds the reserve above about 200 MiB of usable space for each worker. If another process takes that much before the worker has indexed its lag, or
  the lag ends in a batch that the reserve cannot hold, writes resume only once the operator frees space. Above 40 workers, [the limit applies once it is nearly reached](bug-large-cluster-ignores-unindexed-log-limit.md).
