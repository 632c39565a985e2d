# A copy at the former addresses of moved replicas followed its original

- **Found by:** a model testing the operator's tools.
- **Symptom:** after replicas had moved one at a time, a copy at their former addresses appended to the original's log, or its page servers served the original's records.
- **Cause:** a node that had not restarted since the moves still had those addresses as its configured ones. The copy's `cluster.toml` was then no edit, so the node
  kept the stored moves, which lead to the original. A replica also saw too few moves to count as relocated.
- **Fix:** the stored moves name the configured page servers, and a configuration with none of those discards them. A replica that discards them at a new address of
  its own is relocated. Conversely, one whose known peer lists its new address has moved alone, however many others moved since its last start.
- **Test:** `copy_at_the_former_addresses_of_moved_replicas_has_its_own_log_and_pages` and `second_announced_move_is_no_relocation`.
- **Cost:** up to 2 s for each silent peer at the start of a replica that may be relocated. A `cluster.toml` in which every page server has changed needs the
  current address of a replica or of a page server.
- **Remaining:** the directory must have run this release before it was copied. If the replicas return to their former addresses at once and the page servers stay,
  a page server or replica that has not restarted since a move keeps it. Delete its `replica-addresses.json`: by itself, it cannot tell a return from a copy.
