# A crash during `log force-recover` made every shard unavailable

- **Found by:** a model that tested release 0.3.0 on real processes.
- **Symptom:** the survivor restarted before its election, and began the epoch from its own older shard map, which every page server ignored.
- **Cause:** the offered map was only in memory, while the permission to begin the epoch was durable.
- **Fix:** both are in the memory of one process, and the command repeats its steps after a restart ([design](../../design/log/forced-recovery.md)). A cluster that this has already hit shows `shard_map_ahead_of_log`, and can be recovered again.
- **Test:** `replica_that_restarts_in_a_forced_recovery_begins_no_epoch`, `rollback_of_a_majority_stops_the_log_and_its_remedies_lose_no_further_record`.
