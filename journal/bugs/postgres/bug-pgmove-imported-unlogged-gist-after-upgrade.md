# An unlogged GiST index lost pages after pg_upgrade

**Found by** a model testing the import.

**Symptom.** A scan failed with `unexpected zero page`.

**Cause.** `pg_upgrade` resets the fake LSN counter, so the index's fake LSNs passed for real ones.

**Fix.** That of [the imported B-tree](bug-pgread-imported-unlogged-index.md).

**Test.** `unlogged_indexes::imported_unlogged_indexes_survive_evictions_and_copies`. It covers the rule, which no longer reads
the LSN, and does not run `pg_upgrade`.

**Cost.** No further cost.
