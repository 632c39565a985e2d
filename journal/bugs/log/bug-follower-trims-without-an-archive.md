# A follower under `no_archive` trimmed at the word of a leader with an archive

- **Found by:** a model reading the core.
- **Symptom:** during a rolling change of `no_archive`, a follower's trim limit passed log that was not archived.
- **Cause:** a leader with an archive ignores silent workers and the number of copies, because each replica also waits for the archive. That follower did not.
- **Fix:** such a leader announces no position past its own archived one.
- **Test:** `follower_without_an_archive_trims_nothing_that_the_leader_has_not_archived`.
- **Cost:** while the leader cannot read the archive, a follower trims only once its disk is full.
