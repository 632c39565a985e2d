# A wiped server took its peer's silence for proof that there was no import

- **Found by:** a model reviewing the fix of `bug-unrecorded-import-ignores-live-peer.md`.
- **Symptom:** under `no_archive`, after an import by 0.1.0, a server that was wiped while the other copy was down served imported pages as
  unwritten.
- **Cause:** a missing `is_imported` counted as `false`, and a silent peer as a new cluster's.
- **Fix:** a server replays the log only with a proof that the database started empty. One proof is an explicit `is_imported = false`, which
  `init` has written since commit 5d2b380. The other is an annotation that a new log gets under `no_archive`, for a configuration without the
  key. Otherwise shards come only from other copies, and `rebuild_failing` names the key. The earlier fix's survey of the peers is gone.
- **Test:** `empty_server_waits_for_the_pages_of_an_unrecorded_import` and `log_that_began_without_an_archive_is_replayed_without_is_imported`.
- **Cost:** under `no_archive`, an existing cluster without the key needs `is_imported = false` before it can rebuild a shard from the log alone.
