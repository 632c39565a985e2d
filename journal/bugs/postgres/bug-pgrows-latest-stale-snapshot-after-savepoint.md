# `'latest'` returned old rows after a rollback to a savepoint

**Found by** a model testing read nodes.

**Symptom.** The first statement of a `REPEATABLE READ` transaction failed with 57014 inside a savepoint. Its repetition returned the old balance.

**Cause.** The refused statement had taken the transaction's snapshot, and the failure was forgotten once it had been reported.

**Fix.** The session records whether a transaction took its first snapshot after a failed wait. If it keeps that snapshot, its later statements fail with 40001.

**Test.** `read_consistency::comparison::failed_wait_hides_the_old_catalog_and_the_old_snapshot`.

**Cost.** None.

**Rejected.** A transaction callback cannot clear that record: `FirstSnapshotSet` stays set after the last callback, until `ROLLBACK`. The record has the local transaction id instead.
