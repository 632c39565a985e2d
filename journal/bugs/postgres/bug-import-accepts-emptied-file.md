# An import without a manifest accepted emptied files, and a compute node's directory

**Found by** a model reading the import's checks, and a model testing imports.

**Symptom.** The import succeeded, and lacked a table's rows. From a stopped compute node's directory, whose files are holes, it had no page at all.

**Cause.** Only the existence of each relation's file was checked, and a catalog without rows named no file.

**Fix.** `import` and `end-stream` refuse a file without an initialized page if other files contradict that.

| Relation | Evidence |
|---|---|
| `pg_database`, `pg_class` | They always have rows. |
| A sequence, or a valid index of a built-in method | It always has a first page. |
| A table whose B-tree has entries | VACUUM removes those before it truncates the table. |
| A table with `relpages` and `reltuples` above 0 | No proof, so the error names `ANALYZE` as the remedy for a table that is truly empty. |

In a base backup, the checks now read the replayed pages, where they skipped those that its WAL changes. A file that the WAL creates may be absent.
That should also end the refusal of a backup that overlaps a `CREATE DATABASE`, which was not reproduced.

**Test.** In `import_catalog`: `import_refuses_an_emptied_relation_file`, `import_refuses_the_directory_of_a_compute_node` and
`import_checks_the_catalog_pages_that_the_wal_of_a_backup_changes`.

**Cost.** One more read of `pg_index` and of most relations' first page. An empty table with restored or outdated statistics needs `ANALYZE` first.

**Regressions.** A model testing the fix found two false refusals: of an empty TOAST table with outdated statistics, which `ANALYZE` skips, and of a backup
during which every row of `pg_database` changed. A TOAST table is now checked only by its B-tree, and a catalog needs any row version, not a certain one
(`import_accepts_outdated_toast_statistics_and_an_update_of_every_database`).

**Still open.** A table with neither statistics nor a B-tree (`import_refuses_an_emptied_table_without_statistics_or_an_index`). Its emptied file and its
catalog rows equal those of a table that never had a row, so no check can tell them apart. A file that is shortened but not empty passes too: `relpages`
exceeds the length of many intact tables whose statistics were restored. The free space map is no evidence, since it can name pages that a crash has lost.

In 0.3.0 this remainder became part of the fault model, and its expected-failure test was removed. The damage precedes the import, and stock PostgreSQL returns the same rows.
