# A server of 0.1.0 that was killed after a load from the archive reports `store_diverged` after its upgrade

- **Found by:** a model testing upgrades; a model reproduced it with release 0.1.0.
- **Symptom:** the server refuses all reads once the log replicas are upgraded too, although its pages are right.
- **Cause:** 0.1.0 commits loaded shards before a subscription has updated `lineage-N.toml`. If that file is left from an earlier store, it names an
  old leader for the new position. To reproduce it, change the leader, append, delete `worker-0`, and kill the server before it subscribes again.
- **Not fixed:** the same files result if that old leader did write the position, and the log has since lost those records. A manifest of 0.1.0 has no
  origin that could tell the two apart. Accepting any leader of the same epoch would serve lost records after a forced recovery, so the refusal stays.
- **Remedy:** the one that the problem names. The store holds only what the archive had, so an empty directory loses nothing.
