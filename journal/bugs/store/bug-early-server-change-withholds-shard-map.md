# A server that was added right after the first election left a new cluster without a shard map

- **Found by:** a model tracing a failure of `forced_recovery_needs_only_the_page_servers_of_the_shard_map`.
- **Symptom:** every replica reported `shard_map_unconfirmed` and gave out no shard map, until it restarted with the added server in its `cluster.toml`.
- **Cause:** a replica that starts empty checks every 50 ms whether the shard map has only its configured servers. If `servers add` was committed before any
  replica's check had seen the first map, none could confirm the map for the others.
- **Fix:** the leader makes that check before each change of the servers.
- **Test:** `server_that_is_added_right_after_the_first_election_is_in_the_shard_map`.
- **Cost:** none.
- **Limit:** replicas that have all moved at once still poll. The same timing after their first election needs the restart that the problem names.
