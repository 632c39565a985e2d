# The only replica could not claim the archive after an earlier move

- **Found by:** a model testing the fix of bug-clone-of-only-replica-takes-archive.md, which caused it.
- **Symptom:** after one `log replace-replica`, the only replica got another address in `cluster.toml`. Every `archive claim` failed with "the log service has no leader".
- **Cause:** a replica that waits for a claim confirms no epoch, so the command asked the page servers and followed the earlier move. The page servers did too, and
  have no other replica from which to learn the new address.
- **Fix:** the command contacts only the addresses of its `cluster.toml`, which are those that it records as the owner. After the claim, if a page server lists another
  address of the only replica, the command announces the move as `log replace-replica` does. If that is refused, it prints the command to run.
- **Test:** `only_replica_claims_the_archive_after_an_earlier_move`.
- **Cost:** a claim with a file that has an outdated address of the leader finds no leader. It used to record that address.
