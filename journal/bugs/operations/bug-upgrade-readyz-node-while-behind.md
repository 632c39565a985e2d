# `/readyz/node` returned 200 on a page server that was cut off and behind

- **Found by:** a model that tested upgrades.
- **Symptom:** The probe passed while `status` said "not in sync, 20 s behind". A rolling update could then stop the only current copy.
- **Cause:** The endpoint had its own predicate, `is_serving`, which stays true after the first catch-up.
- **Fix:** It shares `readiness.rs` with `ok-to-stop`: a worker must serve, be in sync, and have loaded all its shards.
- **Test:** `faulty_nodes_of_an_idle_cluster_do_not_count`.
- **Cost:** A page server is not ready while the log has no leader, or while it loads new shards.
