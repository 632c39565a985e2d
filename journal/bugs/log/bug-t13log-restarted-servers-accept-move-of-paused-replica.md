# Restarted page servers accepted the move of a paused only replica

- **Found by:** a model testing the log.
- **Symptom:** under `no_archive`, the only replica was paused instead of stopped, and both page servers restarted with its new address. `log replace-replica` succeeded without
  `--old-replica-is-stopped`. A copy at the new address and the resumed old process then acknowledged appends at the same position, and the old one's page read as absent, in 3 of 3 runs.
- **Cause:** `probe_old_address` in `client/src/discovery.rs` probes nothing if the server's address of the replica equals the requested one.
- **Fix:** an only replica [commits its own move](../../design/log/replica-addresses.md), so a paused one cannot be moved.
- **Test:** `only_replica_commits_its_move_and_stops` in the simulator.
