# The witness was missing together with the data's mount

- **Found by:** a model reading the fix of ../archive/bug-history-known-3-unmounted-archive.md.
- **Symptom:** with `--witness-dir` on the data's mount, and that mount missing on every replica, an empty log began.
- **Cause:** the option replaced the one directory that is mounted at every start, that of `cluster.toml`.
- **Fix:** the replica also writes the witness beside `cluster.toml`, at its next start if the log exists already. An empty replica that finds either begins no log.
- **Test:** `replica_begins_no_log_if_its_witness_was_on_the_missing_mount`.
- **Cost:** to begin an empty log under the same `cluster_id`, the operator deletes both files.
- **With a read-only directory of `cluster.toml`,** everything that the replica could write is on the missing mount, so its machine equals one before the first start.
  It then waits for [`log create`](../../design/log/log-creation.md).
- **Rejected:** refusing a `--witness-dir` on the data's file system. That would refuse every host with one disk, and the units of `init` wherever the data is under `/var`.
