# An intact, lagging replica of 0.1.0 refused to serve after the upgrade

- **Found by:** a model that tested the upgrade on real processes.
- **Symptom:** a replica that had missed the replacement of every page server stayed in `log_replica_misplaced`, with the address "unknown".
- **Cause:** a directory of 0.1.0 stores no address, so one whose shard map shares no server with `cluster.toml` is taken for a copy of another cluster. An old map looks the same.
- **Fix:** it takes its configured address once a replica of its epoch sends it a message. A misplaced replica sends none, so the copies of a whole cluster still confirm nothing.
- **Test:** `unknown_address_is_confirmed_only_by_a_peer_that_has_the_log`.
