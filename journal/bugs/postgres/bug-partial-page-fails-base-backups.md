# An imported partial page made every base backup fail

**Found by** a model testing the fix of [a partial page](bug-t3pg-partial-page-loses-rows.md).

**Symptom.** `pg_basebackup` failed on every node with an I/O error for that relation's file.

**Cause.** Each node's file had the source's length in bytes, and the overlay reads only whole pages.

**Fix.** A node creates its relation files with whole pages. That also covers existing snapshots.

**Test.** `import_source::base_backup_succeeds_after_the_import_of_a_partial_page`.

**Cost.** None.
