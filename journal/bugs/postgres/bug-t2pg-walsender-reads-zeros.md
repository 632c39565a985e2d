# `pg_read_binary_file` returned zeros in a replication session

- **Found by:** a model testing the PostgreSQL fixes.
- **Symptom:** With `replication=database`, a table's file read as zeros.
- **Cause:** [The refusal](bug-t1pg-read-binary-file-returns-zeros.md) covered only client backends and parallel workers.
- **Fix:** It also covers every other process while it is in a transaction.
- **Test:** `incomplete_wal::replication_session_cannot_read_a_relation_file`.
- **Cost:** `BASE_BACKUP` inside an explicit transaction block is refused too.
