# Putting back the current disks did not end `saved_records_lost`

- **Found by:** a model that tested release 0.3.0 on real processes.
- **Symptom:** without another reboot, every current disk became `stale`, and only a forced recovery was left.
- **Cause:** the older disks had rewritten the marks, which the current ones did not match.
- **Fix:** the mark says that its log has stopped, and then counts as none for any other disk ([design](../../design/log/stopped-replicas.md)).
- **Test:** `current_disks_continue_beside_a_replica_that_has_followed_the_older_ones`.
- **Cost:** one field in the mark.
