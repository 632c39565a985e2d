# A follower accepted an archive that was imported after its log had served

- **Found by:** a model, from a test that failed now and then.
- **Symptom:** a new cluster was killed within about 100 ms of its first answer, and its archive was replaced by an import. A follower made the log its owner, and the page servers lacked the imported pages.
- **Cause:** only each replica's own gate record said that it had served, and a follower serves after its leader.
- **Fix:** the leader logs that fact, and no replica gives out the shard map before it is committed. A replica of an unused log checks the archive only once it has an entry of the current term, and so has that fact if it exists.
- **Test:** `no_replica_takes_the_log_for_unused_after_any_has_given_out_the_shard_map`. `started_cluster_refuses_an_archive_that_was_imported_afterwards` no longer waits for the followers.
- **Cost:** one commit before a new cluster's first shard map. Release 0.3.0 ignores the annotation.
- **Rejected:** holding every request until that commit. A leader that cannot reach the archive hands over only to a follower that takes requests, so none would ever serve.
