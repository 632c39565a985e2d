# `ok-to-stop` approved a stop after which the other nodes could not communicate

- **Found by:** a model that tested upgrades.
- **Symptom:** With the link between the followers down, or with page servers that reached only the leader, the leader's stop was approved. Appends or reads then failed until it returned.
- **Cause:** The command saw only the links to the present leader, which were about to disappear.
- **Fix:** Each remaining node opens a new connection to each remaining replica. Some replica must be connected with a majority, and each shard needs a copy that reaches every replica that could lead. For a replica of 0.3.0, its `unreachable_address` stands in.
- **Test:** `stop_needs_a_connected_majority_and_a_copy_that_reaches_each_possible_leader`, `probe_names_the_replicas_that_a_node_cannot_reach`.
- **Cost:** A link that drops packets delays the answer by 3 s. The links of a page server of 0.3.0 are unknown, and count as working.
