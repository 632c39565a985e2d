# Imported unlogged GIN, hash and SP-GiST indexes lost pages

**Found by** a model testing the import.

**Symptom.** A GIN query hung uncancellably, and the others failed.

**Cause.** Their pages had the real LSNs of the init fork.

**Fix.** That of [the imported B-tree](bug-pgread-imported-unlogged-index.md).

**Test.** `unlogged_indexes::imported_unlogged_indexes_survive_evictions_and_copies`.

**Cost.** No further cost.
