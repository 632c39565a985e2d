# A replica that was down during a claim listed former addresses

- **Found by:** a model testing the log.
- **Symptom:** replicas 0 and 1 had each had a `log replace-replica`, and then moved at once. Replica 2 restarted with the new `cluster.toml`, and was down during `archive claim`.
  Once it ran again, it stayed `archive_unverified`, reads of new records failed, and some new clients could not append, in 4 of 4 runs. A restart of every node ended it.
- **Cause (from reading):** replica 2 learns the earlier moves from the page servers, and stores them. Only the claim's grant calls `supersede_learned_moves`
  (`apply_claim` in `log-server/src/archive/ownership.rs`). The replica misses it, dials its peers at their former addresses, and lists those to others.
- **Fix:** [`archive claim` no longer exists](../../design/log/replica-addresses.md), and addresses are log state.
- **Test:** `replica_that_missed_every_move_learns_the_table_from_the_leader` in the simulator.
