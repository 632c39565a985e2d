# `get_file_size` kept waiting for silent copies after their shard had moved

- **Found by:** a model reading the code.
- **Symptom:** the call timed out although another server had served the shard for most of its timeout.
- **Cause:** an attempt ended only after an error from some worker, so it never used a newer shard map.
- **Fix:** like a page read, an attempt that has lasted 1 s beyond `position_wait_timeout` polls the shard map, and starts again with a newer one.
- **Test:** `file_size_follows_a_shard_whose_only_copy_stays_silent`.
- **Cost:** one request for the map's version each second while copies are silent.
