# A move to an unreachable server kept a dead server's shards from being repaired

- **Found by:** a model testing the core on real processes.
- **Symptom:** 45 s after the death, 20 of 64 shards had one live copy, beside two healthy servers.
- **Cause:** a new server got shards before its first probe, and no repair started for a moving shard.
- **Fix:** only a server that answers gets shards. Any move yields to a repair, and a repair leaves a target that has been silent or full for `rereplication_timeout`. Drained servers no longer count when the leader decides that most servers are silent. See [the design](../../design/log/placement-steps.md).
- **Test:** `no_step_loses_a_copy_or_a_zone_and_no_move_delays_a_repair`, `new_server_gets_no_shard_until_it_answers`.
- **Cost:** no rebalancing starts during a repair.
