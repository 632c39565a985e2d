# An import after pg_upgrade served the old server's rows

**Found by** a model testing the import and the move.

**Symptom.** Rows from before the upgrade, with valid checksums.

**Cause.** Files in every version directory of a tablespace counted, and the last one listed won.

**Fix.** Only PostgreSQL 18's directory is part of the database. The control file's catalog version is checked.

**Test.** `import_source::import_needs_the_current_version_directory_of_each_tablespace`.

**Cost.** None.
