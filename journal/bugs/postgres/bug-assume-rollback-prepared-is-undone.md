# The next primary undid an acknowledged ROLLBACK PREPARED

**Found by** a model checking assumptions about PostgreSQL.

**Symptom.** The next primary listed the transaction as prepared, and could commit it.

**Cause.** Before 18.7, a checkpoint can start between the abort record and the update of `pg_xact`. Its snapshot has the transaction's file, and no replayed record removes it.
The creation of a multixact has the same gap.

**Fix.** On those releases the checkpointer waits, after it has chosen its redo start, until each prepared transaction that is being ended has its status in `pg_xact`.
If multixacts were created since the last checkpoint, it also takes each buffer's content lock once, since their creator holds one exclusively.

**Test.** `recovery::rollback_of_a_prepared_transaction_outlasts_a_checkpoint_that_overlaps_it`. `recovery::checkpoint_waits_for_a_process_that_may_be_creating_a_multixact`
shows the wait; the loss of a multixact itself was not reproduced.

**Cost.** One pass over the buffer descriptors in such a checkpoint, which was not measured. A paused backend can delay a checkpoint, as on 18.7.

**Rejected.** Setting `DELAY_CHKPT_START` around the statement would block checkpoints during a wait for a synchronous standby, and would miss logical replication's workers.
