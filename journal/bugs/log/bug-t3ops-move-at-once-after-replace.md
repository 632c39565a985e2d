# Replicas that moved at once found no leader, if one had been replaced before

- **Found by:** a model testing the operator's tools.
- **Symptom:** every node looked for that replica at its previous address, also after a restart, and `archive claim` failed.
- **Cause:** an edited address had version 0, so the page servers' entry of the earlier `replace-replica` replaced it.
- **Fix:** a replica that has moved with a majority gives the configured addresses a version after the stored ones.
- **Failed attempt:** the same rule for every node with a majority of edited addresses. A node that restarted with an outdated `cluster.toml` then
  spread those addresses.
- **Test:** `replicas_move_at_once_after_one_was_replaced`.
- **Cost:** none.
- **Remaining:** a cluster whose replicas have already stored the previous address again needs `replace-replica` for that replica.
