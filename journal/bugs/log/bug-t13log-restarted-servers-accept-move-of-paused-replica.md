# Open: restarted page servers accept the move of a paused only replica

- **Found by:** a model testing the log.
- **Symptom:** under `no_archive`, the only replica was paused instead of stopped, and both page servers restarted with its new address. `log replace-replica` succeeded without
  `--old-replica-is-stopped`. A copy at the new address and the resumed old process then acknowledged appends at the same position, and the old one's page read as absent, in 3 of 3 runs.
- **Cause:** `probe_old_address` in `client/src/discovery.rs` probes nothing if the server's address of the replica equals the requested one.
- **Fix:** none was tried. It needs page servers that keep the former address across an edit of `cluster.toml`. Stop the old process before the move.
- **Test:** `restarted_page_servers_refuse_the_move_of_a_paused_only_replica`, which is expected to fail. It shows the missing refusal, and
  `old_process_of_a_replaced_only_replica_acknowledges_nothing` shows the loss.
