# Shards without any copy waited before their load from the archive

- **Found by:** a model checking records of requests
- **Symptom:** After two of three servers lost their disks, reads failed for `rereplication_timeout`.
- **Cause:** A worker with any shard waited for its peers, even for those that had answered that they lack the shard. Each copy from another
  peer restarted that wait.
- **Fix:** Each peer has its own timer, and a peer that is itself rebuilding is not waited for.
- **Test:** `shards_of_two_lost_disks_do_not_wait_for_rereplication_timeout`.
- **Cost:** Both copies of a shard may read the archive. Copies from peers still come first.
