# A repeated import skipped new files

**Found by** a model testing the import and the move.

**Symptom.** A tablespace that was mounted only for the second run had no rows.

**Cause.** A source was identified by its system id and checkpoint alone.

**Fix.** Its identity includes the names, lengths and times of its files. An empty tablespace, and a stopped server's relation
without its main fork or an earlier segment, are refused.

**Test.** `import_source::import_refuses_a_source_that_changes_or_is_incomplete`.

**Cost.** A changed source, or an import that an earlier release began, needs an unused archive.
