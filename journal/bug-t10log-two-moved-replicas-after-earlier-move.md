# After an announced move, a majority that moved at once served without a claim

- **Found by:** a model testing the log.
- **Symptom:** a cluster had used `log replace-replica`. Two replicas then moved at once with copies of their disks, and the third restarted twice with the new `cluster.toml`. The new
  majority served without `archive claim`, and so did the old pair while it was cut off from the archive. Both acknowledged different records at one position.
- **Cause:** relocated replicas publish their addresses with a version, to supersede the earlier move. The third stored those, and its next start took them for announced moves.
- **Fix (partial):** `archive.toml` keeps `was_relocated` until the archive or a peer accepts the replica, or the configuration returns to the recorded addresses. While it is set, no stored move counts as announced.
- **Test:** `restart_does_not_confirm_a_majority_that_has_moved_after_an_announced_move`.
- **Cost:** one more field in `archive.toml`, which is false if absent.
- **Still open:** if the third replica keeps running with the old `cluster.toml`, it learns the published addresses, follows them and confirms the moved pair. The expected-failure test is
  `running_replica_does_not_confirm_a_majority_that_has_moved_after_an_announced_move`. A fix must distinguish published from announced moves in `MovedReplica`, which changes the protocol. It has not been tried.
