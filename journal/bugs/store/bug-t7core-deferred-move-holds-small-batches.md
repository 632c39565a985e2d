# A deferred move could hold a full log of small batches

- **Found by:** a model reading the code. It was not run on real processes.
- **Symptom:** under `no_archive`, a leader whose log was full kept the trim position at 0 for a deferred move, so writes would stay stopped.
- **Cause:** the position stays 0 within the first 32 MiB of records, where it was assumed to free nothing. The headers of small batches make those fill several segments.
- **Fix:** that rule applies only while the log has space.
- **Test:** `deferred_move_holds_a_short_log_only_while_it_has_space`.
- **Cost:** none. The position is still behind two durable copies of every shard.
