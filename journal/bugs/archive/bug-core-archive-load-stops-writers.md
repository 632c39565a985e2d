# An obsolete load from the archive retained history until writers stopped

- **Found by:** a model testing the core.
- **Symptom:** after two of four page servers returned, the others' horizon never advanced, and memory pushback stopped all writes.
- **Cause:** a load holds the horizon. It waited without a timeout for uploads that the archive refused, and never asked the peers again.
- **Fix:** the wait fails once the archived log has not grown for `upload_interval` plus 10 s, which releases the horizon until the next
  attempt. Until the download ends, the worker also probes the silent peers, and copies from one that returns. Ending a load now cancels its
  download.
- **Test:** `load_from_the_archive_ends_when_the_peers_return`, `load_from_an_archive_without_uploads_lets_history_expire`.
- **Cost:** a download that a returning peer interrupts is repeated for the remaining shards.
