# A restore failed on a lost chunk that an older snapshot does not need

**Found by** a model testing the operator's tools.

**Symptom.** `restore` of a PostgreSQL cluster failed if both copies of one chunk of the newest metadata snapshot were lost. A node's start used an older snapshot.

**Cause.** The restore chose its snapshot by the manifest alone.

**Fix.** It tries the older snapshots, and copies the WAL from there on. The user's files stay those of the position. A lost chunk of those, or of
a stock server's shutdown at that position, still fails the restore, because nothing else has their contents.

**Test.** `metadata::slru_segments::restore_uses_an_older_snapshot_if_a_segment_is_lost`.

**Cost.** None without damage.
