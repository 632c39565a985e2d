# Replicas that had moved in an outage lost an archive that returned at another URL

- **Found by:** a model testing the log.
- **Symptom:** two replicas moved one at a time while the archive was unmounted. After a restart with its new path, all three reported `archive_diverged`.
- **Cause:** a new URL discarded the recorded addresses and the membership. Since ../log/bug-t10log-clone-with-empty-replica-takes-archive.md, a directory without addresses proves nothing.
- **Fix:** a new URL discards them only if the replica is relocated or has a conflict. A membership names its archive's id, so it counts for no other archive.
- **Test:** `replicas_that_are_replaced_in_turn_keep_an_archive_that_returns_at_another_url`.
- **Cost:** none.
