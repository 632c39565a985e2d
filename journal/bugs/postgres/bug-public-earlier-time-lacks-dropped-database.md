# A time before DROP DATABASE gave a cluster without that database

**Found by** a model testing reports about stock recovery.

**Symptom.** `start --at` and `restore --at` succeeded, but the database was invalid. `--before-xid` had the same position.

**Cause.** The position was the start of the next commit record. The statement invalidates its row in place and removes the files before that.

**Fix.** `--at` stops before an in-place update of a shared catalog, or a tablespace's drop, that follows the last earlier transaction. `--before-xid` of a `DROP DATABASE` stops before the update of
the row that it deletes, and so also before the commits that overlap the statement.

**Test.** `metadata::time_travel::node_before_a_drop_of_a_database_has_that_database`.

**Cost.** A second scan of the log for such an id.

**Rejected.** Stopping before the first record with the transaction's id fails if the update precedes that id, and if another commit comes first. Stopping at the last earlier commit would omit later `PREPARE TRANSACTION` records.
