# An import did not check a backup whose WAL changes a relation map

**Found by** a model reading the import's checks.

**Symptom.** A base backup without a manifest was imported although a table's file was missing, if `CREATE DATABASE` or `VACUUM FULL` of a mapped catalog ran during it.

**Cause.** The check read relation maps only from the backup's files, which can precede those changes, so it was skipped.

**Fix.** It uses the last contents of each map in the WAL, as recovery does.

**Test.** `import_catalog::import_checks_a_backup_whose_wal_changes_relation_maps`.

**Cost.** Such a backup's catalogs are read, as any other's.
