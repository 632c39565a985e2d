# `--set unix_socket_directories` made a healthy node count as hung

- **Found by:** a model that tested failover.
- **Symptom:** `status` failed, and after 30 s the agent ended PostgreSQL as in a crash.
- **Cause:** The option replaced the socket that the health probe uses.
- **Fix:** The node's directory is always in the list.
- **Test:** `healthy_primary_stays_when_idle_and_under_load`.
