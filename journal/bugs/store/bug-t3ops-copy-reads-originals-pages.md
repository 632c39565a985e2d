# A copied cluster's clients read the original's pages

- **Found by:** a model testing the operator's tools.
- **Symptom:** a copy at other addresses got a new archive and acknowledged a batch. Its client read the original's bytes at that position.
  The same happened under `no_archive`.
- **Cause:** the copied log's shard map named the original's page servers, which accept reads of the same cluster id and epoch. A client with
  that map also asked those servers for moved replicas, and so could have appended to the original.
- **Fix:** each replica stores the replicas' addresses in `location.toml`. If a majority has changed, its own included, it gives out no shard map
  whose addresses differ from its `cluster.toml`, and as the leader it proposes the configured ones in its first entry.
- **Rejected:** a new epoch for the copy. A move of one replica at a time can look the same, and would then end every session.
- **Test:** `copy_reads_its_own_pages`, `copy_gives_out_no_shard_map_with_a_server_that_its_configuration_lacks`.
- **Cost:** after most replicas have moved, their `cluster.toml` must list every page server of the map at its current address.
- **Remaining:** a copy whose `cluster.toml` names the original's page servers cannot be told from a move.
