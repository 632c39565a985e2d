# A stray file in `pg_twophase` stopped snapshots

- **Found by:** a model testing the compute node's fixes.
- **Symptom:** the primary published no snapshot, and a clean shutdown lost unlogged tables.
- **Cause:** the checksum check of bug-pgmeta-damaged-prepared-transaction.md took every file there for a transaction's state.
- **Fix:** it takes only the names that PostgreSQL reads.
- **Test:** `damaged_prepared_transaction_is_refused_by_an_import_and_outlasts_a_primary`.
- **Cost:** none.
