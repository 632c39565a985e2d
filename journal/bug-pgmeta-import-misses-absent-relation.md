# An import without a manifest accepted a source that lacked whole relations

Found by a model reading the import's checks.

**Symptom.** The import succeeded although all files of a relation, a database's directory or a link in `pg_tblspc` were missing.

**Cause.** Only a relation's other files were checked, and none remained.

**Fix.** The import and `end-stream` read `pg_database`, each `pg_class` and the relation maps, and require a file for every row that is certainly current.
In a base backup, pages that its WAL changes are skipped, since their relations may have been created or dropped meanwhile.

**Test.** `import_catalog`.

**Cost.** One more read of those catalogs.

**Limit.** A file that was emptied is a valid empty table (`import_refuses_an_emptied_relation_file`). A base backup without a manifest is not checked if its WAL changes a relation map.
