# No node started from a snapshot that lacked a database whose relation map its WAL changes

**Found by** a model reading PostgreSQL's later fixes of redo (ff95c7685c2).

**Symptom.** Recovery failed with `could not open file "base/N/pg_filenode.map.tmp"`.

**Cause.** The snapshot's files were listed after `DROP DATABASE`, and this record's redo does not create the directory.

**Fix.** The library creates it first. The replayed drop removes it.

**Test.** `metadata::random_history::node_from_every_snapshot_equals_the_primary`.

**Cost.** None.
