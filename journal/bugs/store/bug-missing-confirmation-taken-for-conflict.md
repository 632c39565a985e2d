# A replica took a missing confirmation for a conflict

- **Found by:** a model repeating the cluster tests under load.
- **Symptom:** a replica restarted with a `cluster.toml` that had none of its peers' current addresses. It reported `archive_diverged`, and `status` failed, until it reached a peer.
- **Cause:** such a replica counts as relocated, so only a peer can confirm it. A peer that was not found yet, or had not checked the archive yet, counted as a refusal.
- **Fix:** a relocated replica reports a conflict only once a majority has failed its own check of the archive. Until then it reports `archive_unverified`, with the same
  advice. It serves nothing in either state. Every other replica records the conflict at once, because that is what fences an old replica after a claim.
- **Test:** `replica_that_reaches_no_peer_reports_no_conflict`. `nodes_restart_with_a_configuration_that_has_no_current_replica_address` samples `status` once again.
- **Cost:** a copy reports `archive_diverged` about a second later, and only while most of its replicas run.
