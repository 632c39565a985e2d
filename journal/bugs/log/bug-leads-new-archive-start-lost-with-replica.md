# With a page server down, a new archive depended on one replica's disk

- **Found by:** a model following the remaining case of [an earlier fix](bug-new-archive-start-lost-with-replica.md).
- **Symptom:** that replica lost its disk after `archive create`, and nothing was ever uploaded.
- **Cause:** without every page server's checkpoint, the archive starts at the oldest position of any replica.
- **Fix:** the command then returns only when the archive reaches the log that a majority holds. It fails after 60 s without an upload.
- **Test:** `creation_of_an_archive_returns_once_it_has_the_log_of_a_single_replica`.
- **Cost:** that wait.
- **Rejected:** starting at the majority's position, which lets the replica trim log that the stopped server needs.
