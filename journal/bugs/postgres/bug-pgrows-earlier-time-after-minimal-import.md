# Only a primary could start from an import with wal_level = minimal

**Found by** a model testing compute nodes.

**Symptom.** Once retention had left only the import's snapshot of its hour, a node at an earlier time failed with `WAL was generated with "wal_level=minimal"`.

**Cause.** A standby refuses that level in its control file, although the pages are complete at the import's shutdown checkpoint.

**Fix.** Such a node writes `replica` there, unless its WAL creates a relation at that level. It also clears `wal_log_hints`, so that its promotion logs the new level for other nodes.
An open read node gets no WAL until the level has risen, and ends if a transaction committed before that, since its record lacks invalidations.

**Test.** `recovery::every_kind_of_node_starts_from_an_import_with_the_minimal_wal_level` and `recovery::open_read_node_replays_no_commit_with_the_minimal_wal_level`.

**Cost.** None.
