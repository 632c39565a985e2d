# Two returning current disks lost the election to the stopped log

- **Found by:** a model that tested release 0.3.0 on real processes.
- **Symptom:** the replica that had kept its own disk led, could not commit, and the advice was to erase the current disks.
- **Cause:** it had the stopped log's later term, although that term held only the evidence of the loss.
- **Fix:** once a majority shows a longer log, it removes the terms that wrote no record ([design](../../design/log/stopped-replicas.md)).
- **Test:** `current_disks_continue_beside_a_replica_that_has_followed_the_older_ones`.
- **Remaining:** if the older disks acknowledged records, it keeps them. `status` then advises stopping it and running `log recover`.
