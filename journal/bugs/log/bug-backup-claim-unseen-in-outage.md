# Replicas forgot a claim at a restart

- **Found by:** a model testing backup and restore.
- **Symptom:** fenced replicas restarted while S3 answered 503, and acknowledged an append.
- **Cause:** the conflict was only in memory.
- **Fix:** `archive.toml` in the data directory keeps it until the archive names this log again, or its URL changes. A directory at other
  addresses than it last had also waits for the archive.
- **Test:** `claim_fences_the_old_replicas_before_it_returns_and_across_restarts` and
  `copy_at_other_addresses_does_not_serve_during_an_outage_of_the_archive`.
- **Cost:** one new file, which earlier releases ignore.
