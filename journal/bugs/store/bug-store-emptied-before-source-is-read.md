# A store was emptied before its replacement had been read

- **Found by:** a model listing [every deletion](../../reviews/deletions.md), from the code.
- **Symptom:** a store behind the trimmed log dropped its pages although the other copy had a damaged page, or the archive a damaged pack.
- **Cause:** the proof was one answer of a peer for each shard, or a listing of the archive. The same proof deleted `worker-N.corrupt`.
- **Fix:** every page of each shard is first read from a peer, or reconstructed from the archive. An unverified snapshot is no proof. An
  untrimmed log without an import is one, so under `no_archive` a corrupt only copy no longer blocks its own rebuild on a full disk.
- **Test:** `store_behind_the_trimmed_log_is_kept_while_the_other_copy_has_a_damaged_page`,
  `corrupt_store_is_kept_while_the_archive_has_a_damaged_pack` and `corrupt_only_copy_is_deleted_for_its_rebuild_from_the_log`.
- **Cost:** such a rebuild reads its source twice. One damaged page keeps the store, with `store_behind_log`, until the operator empties it.
