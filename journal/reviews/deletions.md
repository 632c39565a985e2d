# What deletes, trims or overwrites

A model made this list by searching the source for every removal, rename, truncation and overwrite. Each entry names the proof that the data is
no longer needed. Silence and I/O errors are no proof. The page server's entries were traced through the code. Those of the other sections
were taken from their call sites and comments.

## Page servers

| What | Where | Proof |
|---|---|---|
| Reuses or deallocates an image slot, a run or a journal segment | `store`: `storage/commit.rs` | A synced commit no longer names it, and the earlier reads have ended. |
| Overwrites a manifest | `storage/manifest.rs` | The other half of the file has the previous commit. |
| Writes to any store file | `page-server`: `store_files.rs` | Its lock shows that no earlier process has a write in flight. |
| Drops old journal entries | `maintenance/compaction.rs` | The committed journal has a later copy of the whole index. |
| Drops versions, records and file sizes | `maintenance` | They are behind the replicated horizon, and no accepted read needs them. |
| Drops a version between two others | `replay/task.rs` | The previous version and its records remain. They are not read again first. |
| Removes pages | `truncation.rs` | A saved record says so. |
| Replaces pending records with a damage marker | `replay/task.rs` | Loads have failed their checksum for 30 s. Until then, and after a read error, replay is suspended instead. |
| Replaces a part of a page's history | `transfer.rs` | The peer's or the archive's verified interval covers those positions, and one commit holds both changes. |
| Drops a shard that has moved | `worker`: `transfer/loader.rs` | The map says so, after a serving copy has reported that it holds all its shards, 3 s after the move. A diverged worker drops nothing. |
| Drops an unfinished shard, or one from the archive that was never compared with the log | `loader.rs`, `log_state.rs` | It was never reported as loaded, so nothing relied on it. |
| Creates a shard empty | `loader.rs` | The log is whole, and `is_imported = false` or the log itself says that there was no import. |
| Copies a damaged page as a marker | `loader.rs`, `copy.rs` | There is no archive and no whole log, and every other copy reports that version as damaged, or its shard as missing. |
| Empties a store that is behind the log; deletes `worker-N.corrupt` | `transfer/discard.rs` | Every page has been read from another copy, or from the archive without an unverified snapshot. Or the log is whole. |
| Deletes the files of store format 1 | `store_files.rs` | The migrated store has been committed and opened. |

## Log replicas

| What | Where | Proof |
|---|---|---|
| Trims segments | `log`: `storage/maintenance.rs` | The replica has compared the archive with its log. A new archive starts with all retained log. Under `no_archive`, every serving worker holds its shards and has checkpointed past them. |
| Truncates the log's end | `local_log.rs`, `storage/recovery.rs` | The entries conflict with an elected leader's, or are a torn write. |
| Replaces the log with a snapshot | `local_log.rs` | The leader has trimmed past its end. |
| Erases a log whose start is missing | `log-server`: `startup.rs` | A leader of the same epoch answers. Otherwise it needs `--accept-loss-before`. |
| Removes a log with an unreadable block | `log`: `storage/unreadable.rs` | A leader of the same epoch commits without this replica. |
| Overwrites an entry or a header | `storage/maintenance.rs` | It is damaged, and the replacement is the same entry or header. |
| Deletes the mirror of an import's metadata | `log-server`: `archive/mirror.rs` | The log is trimmed, so that snapshot cannot be replayed from it. Or the mirror is incomplete and does not fit. |
| Ends an epoch | `log force-recover` | `--accept-loss-after`. |

## The archive

| What | Where | Proof |
|---|---|---|
| Deletes snapshots and segments | `retention.rs` | Every shard has a newer snapshot before the retention, the horizon and all pins, of which that of the slots keeps only segments. Its blocks were read back first. An unverified snapshot supersedes no verified base. |
| Deletes packs and staged files | `retention.rs` | They have had no manifest for 24 hours, and a writer gives up after 12. |
| Deletes a failed snapshot's packs | `snapshot.rs` | Their writer has not sent their manifest, and never will. |
| Deletes generations of the index of named objects | `object_index.rs` | A later generation has been read back and synced. |
| Deletes the log sorted by shard | `shard_log` | It duplicates the segments. |
| Overwrites a segment | `log-server`: `archive/verify.rs` | It fails its checksum, and the replica has the same range. |
| Overwrites pins, ages, the log's start, `export`'s progress and metadata files | several | One atomic put or rename replaces them. |

## Compute nodes

| What | Where | Proof |
|---|---|---|
| Replaces the data directory | `postgres-compute`: `node/directory.rs` | See [a lost archive](../bugs/postgres/bug-pgfail-lost-archive-loses-database.md). |
| Deletes snapshots and chunks | `snapshot` | No retained snapshot needs them, and a stock server's snapshot stays until it expires. Or they belong to a restore's source. Or a later primary took over before their position. |
| Deletes durable states and the history of files | `replication/stream_end.rs` | The log ends with the stock server's shutdown, so their nodes wrote no WAL. |
| Replaces a user's file | `node/user_files` | It is unedited, or it is moved to `replaced`. |
| Discards local pages and caches | `postgres-preload`: `overlay.rs` | The page servers have them, and no retention rule applies. |
| Removes unlogged relations' files; a read node's slots | `unlogged.rs`, `slots.rs` | PostgreSQL resets the former after a crash. The latter belong to the primary. |

## Where the proof is weaker

- A disk that returns wrong bytes for 30 s, without an error, counts as damaged.
- Replay drops a version between two others without reading the previous version again. No newer position depends on that one.

[Both were tested](../bugs/store/bug-brief-wrong-bytes-destroy-pages.md), and the first was three reads until then.
