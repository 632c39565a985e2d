# An import omitted the tablespaces of tablespace_map

**Found by** a model testing the import and the move.

**Symptom.** A table had 1,108 of 101,000 rows after a move.

**Cause.** An extracted tar backup has no links in `pg_tblspc`, and the map was not read.

**Fix.** Each tablespace in the map or in `pg_tblspc` must have its version directory.

**Test.** `import_source::import_needs_the_current_version_directory_of_each_tablespace`.

**Cost.** None.
