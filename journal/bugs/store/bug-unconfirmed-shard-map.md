# A copy's replica without a stored location gave out its original's shard map

- **Found by:** a model reading the detection of copies.
- **Symptom:** an empty replica of a copy gave out the map that its peers withheld. So did the directories of an earlier release, if `cluster.toml` had only new page server ids.
- **Cause:** without previous addresses, a directory counted as not relocated.
- **Fix:** such a replica withholds a map that its `cluster.toml` does not match, until a peer gives it out. `location.toml` keeps that state across restarts. In a
  rolling upgrade or after a replacement, a peer confirms at once.
- **Test:** `empty_replica_of_a_copy_gives_out_no_shard_map`, `copy_from_an_earlier_release_with_new_server_ids_gives_out_no_shard_map` and
  `peers_confirm_the_shard_map_of_a_replica_with_an_outdated_configuration`.
- **Cost:** if all replicas are upgraded at once from a release that stored no address, one's `cluster.toml` must list a current page server.
