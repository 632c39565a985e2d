# A retried snapshot of a lost archive blocked the new one

- **Found by:** a model testing the operator's tools.
- **Symptom:** S3 failed during a snapshot and returned empty. The snapshot's manifest then made `archive create` fail, or every later read of the new
  archive's snapshots.
- **Cause:** a write was retried for 5 minutes without a check of the archive's identity. A writer also published without a check that its packs still
  existed.
- **Fix:** every repeated S3 write first compares `identity`. A snapshot is published only after a check of `identity` and of each pack. An archive
  from `archive create` ignores a manifest of another archive, which an earlier release or a request in flight can still write.
- **Test:** `write_is_repeated_only_in_the_same_archive`, and the tests in `archive/tests/archive/snapshot_writer.rs`.
- **Cost:** one read for each repeated write, and one request for each pack. If such a late manifest precedes `archive create`, the command still
  refuses the prefix until it is emptied.
