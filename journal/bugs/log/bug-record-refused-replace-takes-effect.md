# A refused replacement cuts off a healthy replica

- **Found by:** a model checking a record of clients' requests.
- **Symptom:** `replace-replica` exited with 1, but one replica had stored the new address.
- **Cause:** Each peer checked and stored in one step.
- **Fix:** The command first asks every peer with `probe_replica_move`. Once one has stored the address, the command
  succeeds.
- **Test:** `refused_replacement_changes_no_address`.
- **Cost:** One more method, and up to 1 s more for each peer.
