# A rebuilt page server took itself for diverged

- **Found by:** the simulator.
- **Symptom:** a wiped worker refused all reads, because its records were "not part of this log". The log was intact.
- **Cause:** the worker skipped to the leader's saved position, and subscribed at a replica that was a term behind. It took that replica's
  last term as the origin of its position.
- **Fix:** after a skip, a lineage counts only once a frame shows that its replica has saved the position.
- **Test:** `skipped_position_takes_its_origin_only_from_a_replica_that_has_saved_it`.
- **Cost:** a new store waits for one heartbeat, up to 100 ms.
