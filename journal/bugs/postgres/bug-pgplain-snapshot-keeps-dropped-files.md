# A snapshot kept the files of dropped tables

Found by a model testing plain use of PostgreSQL.

**Symptom.** An empty tablespace could never be dropped.

**Cause.** The snapshot began when `pg_control` changed, while the checkpoint was still removing the files.

**Fix.** The checkpointer reports when it has removed them, and the snapshot waits for that.

**Test.** `metadata::start_and_promotion::snapshot_has_no_file_that_its_checkpoint_removes`.

**Cost.** None.
