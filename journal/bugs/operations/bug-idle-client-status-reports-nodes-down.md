# An idle Python client reported healthy nodes as down

- **Found by:** a model testing the operator's tools and the clients.
- **Symptom:** after a rolling restart, `get_status` gave `no_leader`.
- **Cause:** it asked once, on connections that had closed while the client was idle.
- **Fix:** a request whose connection breaks is repeated once.
- **Test:** `test_idle_client_reconnects_for_the_status`.
- **Cost:** the status of an unreachable node can take one more connection attempt.
