# `ok-to-stop` counted a node whose disk hung

- **Found by:** a model that tested an audit's leads.
- **Symptom:** One follower's disk had hung for 15 s under appends. `ok-to-stop` approved the stop of the other follower, and no append was acknowledged afterwards. An idle page server with a hung disk was counted too.
- **Cause:** The command compared a follower's `saved`, which is its commit position in memory. An idle node has nothing to store, so no position shows its disk.
- **Fix:** A replica states the last committed entry that it has synced, and each remaining node must [sync a test write](../../design/operations/health-checks.md). `/readyz/node` probes the node's disk in the same way, and `status` and `/readyz` need a majority of such disks.
- **Test:** `faulty_nodes_of_an_idle_cluster_do_not_count`, `follower_with_a_hung_disk_does_not_count_under_load`, `idle_log_whose_majority_has_hung_disks_fails_status`.
- **Cost:** One thread in each node, and at most ten syncs a second while checks run. A node of 0.3.0 has no probe, so only the leader's `slow_follower` shows its disk.
