# A primary that reached only some shards was not replaced

- **Found by:** a model; it was a known issue of 0.3.0.
- **Symptom:** A primary that was cut off from both copies of a shard failed those queries, while a read node could have answered them.
- **Cause:** Nodes only measured whether any page server answered.
- **Fix:** Candidates and the primary also measure whether a copy of every shard answers, and the leader applies the same rule to both measures. One measure would not do: with a shard lost for all nodes, a primary that then lost every server would stay.
- **Also:** The probes never refreshed their shard map, so after a replacement of the page servers a healthy node would have seemed cut off.
- **Test:** `shard_probe_follows_the_shard_map`, `primary_without_some_shard_is_replaced_only_by_a_node_that_has_long_had_all`, `shard_probe_fails_once_a_shard_has_no_copy_that_answers`.
- **Cost:** Each such node calls every page server twice a second.
- **Open:** A primary that only its clients cannot reach stays. Other nodes could probe its advertised address, but that is often a loopback or translated address which only clients can use, so healthy primaries would be replaced in turn.
