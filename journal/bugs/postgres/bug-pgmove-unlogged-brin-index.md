# An unlogged BRIN index was corrupted on 18.1

**Found by** a model testing compute nodes.

**Symptom.** VACUUM failed with `inconsistent range map`.

**Cause.** 18.1 logs some new pages of an unlogged BRIN index, which gives them real LSNs.

**Fix.** That of [the imported B-tree](bug-pgread-imported-unlogged-index.md).

**Test.** `unlogged_indexes::imported_unlogged_indexes_survive_evictions_and_copies`. It covers the rule on any minor version.

**Cost.** No further cost.
