# One commit record stopped every page server

- **Found by:** a model testing unusual input.
- **Symptom:** after a commit that drops 1,450,000 relations, every worker refused a 69.6 MB frame from every replica, for good.
- **Cause:** a frame ended only where the position changes, and each 12-byte locator becomes a 48-byte entry.
- **Fix:** a worker subscribes with `accepts_partial_frames`, and gets such a position in parts of 400 KiB. It joins them, without repeated
  truncations and those of files that it lacks, so its memory does not grow with the record.
- **Rejected:** a higher frame limit lets one record take 250 MB of every worker.
- **Test:** `commit_that_drops_1_600_000_relations_is_applied_within_the_memory_limit`.
- **Cost:** a new optional field of `subscribe`, which older replicas and relays ignore. A shard copy or repair that runs across such a
  record starts again.
