# An isolated disk of an ended epoch stopped all writes once another replica was wiped

- **Found by:** a model that tested release 0.3.0 on real processes.
- **Symptom:** every append failed, and `status` advised emptying the healthy replicas.
- **Cause:** the wiped replica passed the new epoch's term to the old disk, which took that for its own part in the recovery. The leader then counted its dropped records as lost ones.
- **Fix:** a replica with a log takes a recovery's term from no message ([design](../../design/log/forced-recovery.md)). A follower's conflicting commit of an ended epoch stops nothing.
- **Test:** `disk_of_an_ended_epoch_takes_no_term_from_a_replica_that_copies_the_log`.
