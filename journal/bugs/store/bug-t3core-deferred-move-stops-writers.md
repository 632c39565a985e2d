# A deferred move stopped every writer under `no_archive`

- **Found by:** a model testing the core.
- **Symptom:** an added server had no room for its share. Every shard had two healthy copies, but the log was never trimmed, and filled.
- **Cause:** the trim position was 0 while any copy loaded.
- **Fix:** a loading worker holds the log from its own checkpoint, and a deferred one holds none. Within the first segment the position stays 0, so
  that a load can still replay the log. With an archive too, a copy now serves only once its checkpoint is past every trim position.
- **Test:** `move_holds_only_the_log_that_its_target_needs`.
- **Cost:** a deferred worker that falls behind the trimmed log loads its shards again. With an archive, a move can take one more checkpoint.
