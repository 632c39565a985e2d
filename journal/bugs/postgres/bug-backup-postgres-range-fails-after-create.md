# `archive range` failed on a new archive

Found by a model testing backups.

**Symptom.** It reported a position that is older than the archive retains.

**Cause.** The first snapshot was of a checkpoint from before the new archive's log.

**Fix.** The primary gives a new archive the WAL since that checkpoint. `archive range` skips a snapshot whose WAL is absent, which an
earlier release may have left.

**Test.** `metadata::new_archive::running_nodes_fill_and_use_the_replacement_of_a_lost_archive`.

**Cost.** See [the lost archive](bug-pgfail-lost-archive-loses-database.md).
