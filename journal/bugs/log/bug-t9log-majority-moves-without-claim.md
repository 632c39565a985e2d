# A majority that had moved at once served without a claim

- **Found by:** a model testing the log.
- **Symptom:** cloned volumes at new addresses took the original's archive. If two replicas moved and the third stayed, the old and the new majority both acknowledged appends.
- **Cause:** the host, path and inode of a directory made a replica a part of the owner by themselves, and a clone can share all three. A replica that had stayed then confirmed
  whichever peers its edited `cluster.toml` named.
- **Fix:** a directory proves nothing at a start at which most replicas have new addresses. That includes a replica that has stayed, unless it knows those moves from
  `log replace-replica`. Such a replica serves and confirms nobody until the archive, a claim or an unaffected peer accepts it.
- **Test:** `equal_directories_at_new_addresses_do_not_own_the_archive` and `replica_that_stays_does_not_confirm_a_majority_that_has_moved_at_once`.
- **Cost:** `archive claim` is now needed also if most of several replicas change their addresses and keep their machines.
- **Later:** a cluster with an earlier announced move needed more (bug-t10log-two-moved-replicas-after-earlier-move.md).
- **Failed attempt:** applying the rule to a cluster's only replica broke its documented move (`only_replica_moves_with_its_disk`), which equals such a clone
  in every file. bug-clone-of-only-replica-takes-archive.md has the later fix.
