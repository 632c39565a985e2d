# An import did not notice that its source ran

**Found by** a model testing the import and the move.

**Symptom.** The primary had 912,480 of 1,000,000 rows.

**Cause.** The source was checked only at the start.

**Fix.** The control file and the file list are compared again before the snapshot is published. A page past the end of the WAL,
and WAL past a shutdown checkpoint, are refused.

**Test.** `import_source::import_refuses_a_source_that_changes_or_is_incomplete`.

**Cost.** Two more listings.
