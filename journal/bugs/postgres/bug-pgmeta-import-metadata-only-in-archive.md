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

**After the first trim,** this copy is of no use. The replicas then keep [each primary's newest snapshots](../../design/postgres/metadata-in-the-log.md).
Release 0.2.0 rejected that, because trims would stop at a checkpoint that a stream never advances. A limit on the kept log removes that objection.
