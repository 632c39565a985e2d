# A lease from before a new archive blocked every rebuild

- **Found by:** a model testing the operator's tools
- **Symptom:** Empty servers reported `rebuild_failing` until the lease was released.
- **Cause:** A load always asked for the history from the horizon.
- **Fix:** A load from an archive of `archive create` starts no earlier than its oldest restorable position. Reads of older positions fail.
- **Test:** `lease_from_before_a_new_archive_does_not_block_a_rebuild`.
- **Cost:** Such a load first lists the archive.
