# An import accepted a backup that failed its manifest

**Found by** a model testing the import and the move.

**Symptom.** After one flipped bit in `pg_xact`, a committed table had no rows.

**Cause.** Only the lengths of some directories' files were compared.

**Fix.** The manifest's own checksum and that of every database file are verified. A relation or two-phase file that it does not
list is refused.

**Test.** `import_source::import_checks_every_database_file_against_the_manifest`.

**Cost.** The backup is read once more.
