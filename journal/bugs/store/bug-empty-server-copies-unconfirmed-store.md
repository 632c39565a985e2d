# An empty server copied an unconfirmed store of 0.1.0

- **Found by:** a model testing the page servers' fixes.
- **Symptom:** it served another cluster's pages, and then confirmed the foreign store. It also copied them after the mismatch was found.
- **Cause:** an unconfirmed store answered every node, since two such stores must compare their pages with each other.
- **Fix:** it answers reads only on a connection that has sent `start_store_comparison`. Loads and repairs do not send it, so they use another
  source or wait.
- **Test:** `empty_server_copies_a_migrated_store_only_after_its_confirmation`.
- **Cost:** one new method between nodes, whose refusal by an earlier release is ignored. If the only other copy is empty, and neither an archive
  nor the log has every page, both servers wait until the operator deletes `worker-N.unverified`.
