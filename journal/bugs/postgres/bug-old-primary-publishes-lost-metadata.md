# A delayed metadata snapshot of lost WAL stopped every later primary

- **Found by:** a model testing the operator's tools.
- **Symptom:** a primary's upload of a metadata snapshot arrived after a forced recovery had lost its WAL, and after the next primary had written past its position. Every
  start then ended with `PANIC: could not locate a valid checkpoint record`, and so did the start of a restored cluster.
- **Cause:** a takeover deleted only those snapshots past the log's end that existed then, and readers chose a snapshot by position alone.
- **Fix:** a primary stores an entry of the user files' history at the end of the log before it writes WAL, and the entry's name has that position and the primary. So a snapshot or
  an entry of an earlier primary at a later position is orphaned. Starts and restores skip it, and retention deletes it first. No format has changed.
- **Rejected:** a comparison of the checkpoint record with the log. A snapshot's checkpoint can be in the surviving log while its files, such as `pg_xact`, have traces of later,
  lost WAL. It would start without an error, and show the rows of aborted transactions that reuse those ids. The fix does not depend on the checkpoint.
- **Tests:** `late_manifests_of_lost_wal_are_ignored_and_deleted`, `entry_is_orphaned_only_after_the_entry_of_a_later_primary`.
- **Cost:** one more listing for each choice of a snapshot.
- **Since 0.3.0:** a snapshot of 0.1.0's format or of `end-stream` names no primary, but the archive's lineage hides it (`late_snapshot_of_lost_wal_is_skipped_although_it_names_no_primary`).
  A request that is delayed for longer than `retention` can outlast the entry that exposes it, but its position has then expired.

## Other late requests

A model read the writers and readers of every other object. It ran only the cases that name a test.

| Object | Effect of a late write or deletion |
|---|---|
| `user-files` | A restore had the configuration of the lost history. Fixed as above. |
| `recovery-wal` | Its last object could extend past the start of a new archive, so a node could replay WAL that a later forced recovery had lost. Readers now take only the batches before the archived log: `recovery_wal_has_no_batch_after_the_start_of_the_archived_log`. |
| `state`, `primaries` | Their names order the primaries, and readers take the last. |
| `chunks`, `mirror` | A name never has other contents. A snapshot that lacks a chunk counts as damaged, and an older one is used. |
| Deletions of metadata snapshots | The last snapshot before the retention's start stays, or else the first. Its WAL is archived, so no forced recovery loses it. |
| `stream` | An end applies only if the log ends there. Otherwise the start is refused until `end-stream` is repeated. |
| `free-space` | PostgreSQL treats the maps as hints. |
| Pins | The snapshots' pin is that of a snapshot that stays. The slots' pin follows a state that the next primary has too, and that primary writes both again every 10 s. |
| Log objects by shard | They are computed from archived segments alone, which no forced recovery drops. |
| `ages`, retention's deletions | They concern only archived positions, and an older `ages` expires less. |
| `log-start` | An older value makes expired log read as missing, until the next pass. |
| Upload delays | They only make `archive position` refuse. |
| The index of named objects | Readers take the highest generation, and a late write can only create a superseded one. |
