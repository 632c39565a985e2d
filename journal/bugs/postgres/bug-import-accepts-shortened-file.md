# An import without a manifest accepted a shortened file

**Found by** a model auditing the fault model.

**Symptom.** The imported table lacked the rows past the cut.

**Cause.** Only empty files were compared with the catalogs.

**Fix.** The import of a stopped server, or of a backup without a manifest, reads every B-tree. It refuses a table that is shorter than its index entries or visibility map show, and a B-tree with a link past its end.
A table without a B-tree, and any other index, must have the pages of `pg_class.relpages`.

**Test.** `import_catalog::import_refuses_a_shortened_relation_file`.

**Cost.** One more read of those indexes, which `end-stream` omits because the database is down meanwhile. Outdated statistics cause a refusal that names `ANALYZE`.

**Limit.** Nothing records the length of a table that has grown since its last `VACUUM` or `ANALYZE` and has no B-tree. Its free space map stores nothing for a full page.
