# A drained server could not replace a lost only copy from the whole log

- **Found by:** a model testing the core on real processes.
- **Symptom:** under `no_archive` with `copies = 1`, the shards stayed unreadable, and the server claimed that the log was trimmed.
- **Cause:** a drained store keeps its received position, and only a store at the log's start could replay.
- **Fix:** such a store loads the shards as from the archive, reconstructed from the replicas' log. A move whose only source fails turns to a server without shards.
- **Test:** `drained_server_replaces_the_only_copy_from_the_whole_log`, `move_whose_only_source_fails_turns_to_a_server_that_can_replay_the_log`.
- **Cost:** that load needs scratch space for the shards' records.
- **Rejected:** moving the store's position back, because its queues, journal and commits all assume that positions only grow.
