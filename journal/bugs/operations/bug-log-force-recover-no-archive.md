# Forced recovery asks to erase the last copies

- **Found by:** a model testing the log service.
- **Symptom:** Under `no_archive` with a trimmed log, the command had every page server emptied, and the database was gone.
- **Cause:** It never checked that the shards could be rebuilt.
- **Fix:** It asks for that only if the archive and the surviving log, or complete copies on the other servers, hold every
  shard. Otherwise it refuses.
- **Test:** `operator_is_not_told_to_erase_the_last_copies`.
- **Cost:** Such a cluster stays down until a lost log disk returns. A store cannot go back to an earlier position.
