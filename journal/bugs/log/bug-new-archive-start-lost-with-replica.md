# A new archive gets no log if the only replica with its start loses its disk

This bug is open.

- **Found by:** a model testing the operator's tools.
- **Symptom:** one replica had trimmed less than the others, and lost its disk between `archive create` and the first upload. Nothing was uploaded. `status` says that the archive has
  lost objects, and to start a new archive.
- **Cause:** a new archive starts at the oldest position that any current replica has, and the others refuse an archive that ends before their own log starts.
- **Why it is open:** a later start would let that replica trim log which a page server that is down may need (../archive/bug-backup-archive-create-erases-stores.md). A fix must move the
  start of an existing archive once no replica has it, and a replica's silence does not prove that. None was attempted.
- **Test:** `test_new_archive_gets_log_after_the_loss_of_the_only_replica_with_its_start`, which is expected to fail.
