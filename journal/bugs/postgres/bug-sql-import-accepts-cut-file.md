# An import accepted three kinds of cut files

**Found by** a model testing the fixes of 0.4.0.

**Symptom.** Without a manifest, a table lost most rows if the WAL of the backup extended it, if its only B-tree was partial, or if it was unlogged.

**Cause.** Replay restored the length, any B-tree disabled the check of statistics, and only permanent relations were checked.

**Fix.** A B-tree may name no page that both the backup and its WAL lack. Only a B-tree without an expression or a predicate replaces the statistics. Unlogged relations of a stopped server are checked, but not by their statistics, which outlast a reset.

**Test.** `import_catalog::import_checks_the_lengths_of_tables_that_the_wal_of_a_backup_extends` and `import_refuses_a_shortened_table_that_is_unlogged_or_has_a_partial_index`.

**Cost.** One lookup in memory for each page of a table and each of its B-trees.

**Open.** The WAL still hides the cut of a table without a B-tree.
