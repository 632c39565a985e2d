# A lost archive lost the PostgreSQL database

Found by a model testing the failures of compute nodes.

**Symptom.** After `archive create`, no node started, and the failed start erased the last `pg_control`.

**Cause.** Snapshots, the durable state and trimmed WAL existed only in the archive. A start emptied the data directory before it looked for
a snapshot.

**Fix.** A primary keeps a synced copy of its last snapshot, its state, their chunks and the retained WAL in `DIR/metadata`. It begins that
copy before it fences. A start gives the copy to an archive without snapshots, after the log has shown that no later primary opened;
otherwise it refuses, unless the operator accepts the older configuration. WAL from before the new archive's log goes to `recovery-wal/`.
The copy of the WAL lags by about 0.5 s; the rest comes from the log or, with verified CRCs, from the old `pg_wal`. The data directory is
emptied only after a snapshot and the state were read.

**Test.** In `metadata::new_archive`: `stopped_primary_gives_a_new_archive_its_files_and_unlogged_tables`,
`crashed_primary_has_the_wal_that_the_log_has_trimmed` and `earlier_primary_keeps_its_files_and_starts_only_with_accepted_loss`.

**Cost.** The primary reads its WAL back from the log and writes it again, compressed, outside the commit path. Retained WAL and the
unlogged tables of a shutdown take disk space twice. A takeover first copies the WAL since the last snapshot, and each change of a slot or
setting syncs a local file. None of this was measured. Earlier releases cannot read `recovery-wal/`.
