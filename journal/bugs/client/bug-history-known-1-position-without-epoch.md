# The old log answered a position of the new log

- **Found by:** a model reviewing the design; a model checking known limits reproduced it.
- **Symptom:** a client that reached one old replica and the old page servers read `old` where the log holds `new`.
- **Cause:** one replica, refused connections at all of them, or any replica of 0.1.0 renewed the client's epoch.
- **Fix:** only a majority confirms an epoch, for reads and for new subscriptions. A replica of 0.1.0 votes with its shard map's epoch.
- **Test:** `only_a_pinned_client_reads_without_a_majority_of_replicas`. It replaces
  `reads_continue_while_the_log_has_no_quorum_or_is_stopped`, which required the bug, and keeps that test's checks for a pinned client.
- **Cost:** an unpinned client stops reading 1 s after it loses the majority of replicas. They need no leader. Compute nodes are pinned, and
  keep reading.
