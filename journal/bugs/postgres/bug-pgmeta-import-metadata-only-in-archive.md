# Only the archive had an import's metadata

Found by a model reading the fix of [a lost archive](bug-pgfail-lost-archive-loses-database.md).

**Symptom.** After the loss of the archive before the first primary, no compute node started, although the page servers had every page.

**Cause.** The second copy of the metadata was in a primary's directory.

**Fix.** An import or a restore also writes its snapshot, chunks and initial WAL under `mirror/`. Each log replica copies that directory before
a new log serves, uploads it to a new archive, and deletes it once its log is trimmed. A start or a stream publishes the mirror if the archive
has no snapshot and the log is empty. With WAL in the log, a start needs `--accept-outdated-metadata`, so that the last primary's copy wins.

**Test.** In `metadata::new_archive`: `first_primary_starts_after_the_loss_of_the_archive` and
`untrimmed_log_outlasts_the_archive_and_every_directory`.

**Cost.** A third copy of those objects in the archive, and one on each log disk, which counts towards `max_log_size`. The first start
of a log waits for that download. A replica keeps no mirror that exceeds half of its space above 192 MiB. Imports of earlier releases have none.

**Still open.** The archive is lost together with every primary's directory, after the log was trimmed
(`trimmed_log_outlasts_the_archive_and_every_directory`). A snapshot is of no use without the WAL since its checkpoint. Two designs were rejected:

- Metadata in the log itself: a position is an LSN, so the log has no room for other bytes.
- A mirror of each new snapshot: the replicas would have to stop trimming at its checkpoint, which a stream never advances, and would hold
  unlogged tables of any size. Writes would then stop on a full log.

Nothing can rebuild the metadata from what remains. The page servers hold no `pg_xact`, multixacts, relation maps or control file, and the commit
records are trimmed, so a row without hint bits may be committed or aborted. A fix must replay that state into pages, which changes the record
format and needs a migration of every cluster. It was not attempted.
