# Transient read errors destroyed intact pages

- **Found by:** a model testing disk faults.
- **Symptom:** after 3 s of `EIO`, 512 pages were corrupt on both copies for good.
- **Cause:** a failed read counted as a failed checksum, so replay stored a damage marker and freed the intact image.
- **Fix:** after a read error, replay keeps the page's records pending, asks for a repair and retries every 500 ms. Reads get a retryable
  error. A retry has its own disk request, so a bad sector fails no neighbour. A shard copy never turns an unreadable page into a marker.
  Exiting instead would have let one bad sector stop the server at every start.
- **Test:** `read_errors_during_replay_destroy_no_page`, `unreadable_sector_fails_only_its_own_page` and
  `random_histories_with_read_errors_damage_no_page`.
- **Cost:** a page that stays unreadable on every copy holds the applied position back, which stops writers at `max_apply_lag`.
  `page_disk_unreadable` names the disk.
