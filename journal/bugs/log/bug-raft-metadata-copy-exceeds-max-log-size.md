# The metadata copy was added to `max_log_size`

- **Found by:** a model testing the log on real processes.
- **Symptom:** after a clean shutdown with an unlogged table, an archive outage filled each replica to 420 MiB, at a limit of 384 MiB.
- **Cause:** three functions computed the quota, and only the one for `status` subtracted the copied objects. In the other order, an object was copied
  whatever the segment files took.
- **Fix:** `compute_segment_quota` is the only one. An object first removes spare segment files, and is refused and retried if that is not enough.
  One lock covers each check and the creation of its file.
- **Test:** `segments_and_objects_share_max_log_size_in_either_order`.
- **Cost:** a full log copies no new metadata, and warns with `metadata_copy_incomplete` until it is trimmed.
