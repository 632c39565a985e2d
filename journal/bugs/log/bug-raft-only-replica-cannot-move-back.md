# A cluster's only replica could not move back to its first host

- **Found by:** a model that tested release 0.3.0 on real processes.
- **Symptom:** it stayed `stale` on its current directory.
- **Cause:** the host still had the mark from before the move, whose proof the log had superseded.
- **Fix:** a mark counts as none if the log has entries of a later term than the mark's ([design](../../design/log/stopped-replicas.md)).
- **Test:** `only_replica_returns_to_a_host_that_has_its_earlier_mark`.
