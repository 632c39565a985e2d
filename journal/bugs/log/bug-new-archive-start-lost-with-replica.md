# A new archive gets no log if the only replica with its start loses its disk

- **Found by:** a model testing the operator's tools.
- **Symptom:** one replica had trimmed less than the others, and lost its disk between `archive create` and the first upload. Nothing was uploaded. `status` says that the archive has
  lost objects, and to start a new archive.
- **Cause:** a new archive started at the oldest position that any current replica has, and the others refuse an archive that ends before their own log starts.
- **Fix:** it starts at the oldest position that a majority holds, if every page server answers and has a checkpoint from there on. The command waits up to 15 s for those checkpoints.
- **Remaining case:** otherwise a later start would let that replica trim log which a page server needs (../archive/bug-backup-archive-create-erases-stores.md), so the oldest position still applies.
- **Test:** `test_new_archive_gets_log_after_the_loss_of_the_only_replica_with_its_start`.
- **A wrong guess:** that wait was added because the test failed intermittently, and it failed again. Replica 0 had trimmed a segment more than replica 1, so it rightly refused the archive until
  replica 1 had uploaded. The test took that refusal as final. It now requires that one of the two accepts the archive at once, and later both. Nobody else has checked that change.
