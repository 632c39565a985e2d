# A pinned client's calls succeeded in a new epoch

- **Found by:** a model testing the clients.
- **Symptom:** A `renew_lease` that retried during a forced recovery succeeded. With mock replicas, so did `close`, and a subscription whose open
  connection entered the new epoch.
- **Cause:** The pin was checked only before a call, and most replies name no epoch. A subscription checked only its connection's first lineage.
- **Fix:** `call_leader` confirms the pinned epoch after such a reply. A subscription reconnects when its lineage changes epoch.
- **Test:** the `pinned_` tests in `client/tests/mock_cluster/epochs.rs`.
- **Cost:** One `get_saved_position` after each such call of a pinned client.
