# Delayed requests to single nodes undid later changes

- **Found by:** a model reading the fix of ../client/bug-delayed-renewal-ends-lease.md.
- **Symptom:** a delayed `set_replica_address` undid a later move of a replica that had not started yet. A delayed `force_trust` or `join_recovery` was
  accepted after the recovery, where it raises the term by a whole epoch.
- **Cause:** these requests do not pass through the log, and had no version. The receiving node dated a move by its arrival.
- **Fix:** the command chooses a move's version, and names the version that it replaces. A node with a later address refuses, and one that has missed
  that address stores a version that loses against it. The requests of a recovery name the last term of the surviving logs, and a replica with a later one refuses.
- **Test:** `delayed_copy_of_a_replica_move_does_not_undo_a_later_move` and `delayed_copy_of_a_forced_recovery_begins_no_further_epoch`.
- **Cost:** one more round trip for a move. The command and the node must be upgraded.
- **No bug:** a delayed first `acquire_lease` undoes nothing. It leaves a lease that expires, exactly as a lost reply does, which no version can prevent. The client
  library asks for 3 s first, and a compute node for 30 s.
