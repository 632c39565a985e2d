# An import without a manifest accepted a source that lacked whole relations

Found by a model reading the import's checks.

**Symptom.** The import succeeded although all files of a relation, a database's directory or a link in `pg_tblspc` were missing.

**Cause.** Only a relation's other files were checked, and none remained.

**Fix.** The import and `end-stream` read `pg_database`, each `pg_class` and the relation maps, and require a file for every row that is certainly current.

**Test.** `import_catalog`.

**Cost.** One more read of those catalogs.

**Limit.** A [later fix](bug-import-accepts-emptied-file.md) finds most emptied files.
