# No page server could rebuild from a new archive that held the whole log

- **Found by:** a model that tested release 0.3.0 on real processes.
- **Symptom:** after `archive create` at position 0 with `is_imported = false`, `log force-recover` said that nothing could rebuild the shards. A wiped server stayed in `rebuild_failing`.
- **Cause:** every archive that was created for a running cluster needed a snapshot of each shard.
- **Fix:** its identity records that it starts with the log of a cluster without an import, so a shard without a snapshot is empty there. Release 0.3.0 ignores the key, and still needs snapshots.
- **Test:** `page_servers_rebuild_from_a_new_archive_that_starts_with_the_log`.
