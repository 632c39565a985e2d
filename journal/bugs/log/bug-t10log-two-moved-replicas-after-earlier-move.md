# After an announced move, a majority that moved at once served without a claim

- **Found by:** a model testing the log.
- **Symptom:** a cluster had used `log replace-replica`. Two replicas then moved at once with copies of their disks, and the third restarted twice with the new `cluster.toml`. The new
  majority served without `archive claim`, and so did the old pair while it was cut off from the archive. Both acknowledged different records at one position.
- **Cause:** relocated replicas publish their addresses with a version, to supersede the earlier move. The third stored those, and its next start took them for announced moves.
- **Fix:** `archive.toml` keeps `was_relocated` until the archive or a peer accepts the replica, or the configuration returns to the recorded addresses. While it is set, no stored move counts as announced.
- **Test:** `restart_does_not_confirm_a_majority_that_has_moved_after_an_announced_move`.
- **Cost:** one more field in `archive.toml`, which is false if absent.

## A third replica that kept running

- **Symptom:** with the old `cluster.toml`, it learned the published addresses from the page servers, replicated with the moved pair and confirmed it.
- **Fix:** a log replica ignores a list that would move a majority under one shared version, except for the addresses that its own `cluster.toml` was just edited to.
  Each `log replace-replica` has a version of its own, and a publication gives all replicas the same one. The replica thus behaves as in a cluster without an earlier move.
- **Rejected:** a new field in `MovedReplica`, which a page server of an earlier release would drop. A refusal in `confirm_archive_owner` alone, because the third replica could
  still lead the moved pair.
- **Test:** `running_replica_does_not_confirm_a_majority_that_has_moved_after_an_announced_move` and `log_replica_follows_a_majority_only_after_commands_or_an_edit`.
- **Cost:** that replica rejoins only after a restart with the new file. It must be upgraded to be protected.
