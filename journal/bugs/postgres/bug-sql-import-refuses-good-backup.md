# An import refused a complete backup

**Found by** a model testing the fixes of 0.4.0.

**Symptom.** After `COPY` and `ANALYZE` during a backup without a manifest, a table had fewer pages than `relpages`. No release had this.

**Cause.** A bulk extension leaves up to 63 empty last pages that no WAL record names.

**Fix.** A table may lack that many pages if it has as many rows as `reltuples`. Above 30,000 pages that number is an estimate, so it is not compared.

**Test.** `import_catalog::import_checks_the_lengths_of_tables_that_the_wal_of_a_backup_extends`.

**Cost.** A loss of fewer than 64 pages goes unnoticed in such a large table, if it has no B-tree and no visibility map for them.

**Changed test.** `import_refuses_a_shortened_relation_file` cut an empty page from its table `analyzed`, and so expected this bug. It now cuts a page with rows.
