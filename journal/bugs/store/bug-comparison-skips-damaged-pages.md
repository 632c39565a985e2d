# The comparison of a store of 0.1.0 drew conclusions from pages that prove nothing

- **Found by:** a model reading the fixes of the comparison.
- **Symptom:** a foreign store was confirmed although its one different page was damaged on the peer. A healthy store was refused for pages that
  an unverified snapshot lacked.
- **Cause:** a page that either side could not read was skipped, and every reconstruction counted as complete.
- **Fix:** such a page leaves its shard unconfirmed by that source, and the next source is tried. Only a page that has failed its own checksum is
  skipped, since it is served only after a repair. A retry with a peer first reads the page at which the last one stopped.
- **Test:** `page_that_is_damaged_on_the_peer_leaves_a_migrated_store_unconfirmed` and
  `migrated_store_is_not_refused_for_pages_that_an_unverified_snapshot_lacks`.
- **Cost:** if no source can confirm a page, the server waits until the operator deletes `worker-N.unverified`. A foreign store that differs only
  from an unverified snapshot waits too, instead of exiting.
