# No read node opened after a crash inside many subtransactions

**Found by** a model testing compute nodes.

**Symptom.** The start failed after a minute, until a new primary had run.

**Cause.** A record of running transactions omits all subtransactions once a transaction has over 64. A stock standby waits for those transactions to end.

**Fix.** Each unfinished id of unknown parent gets the oldest running transaction as its parent in `pg_subtrans` (`subtransactions.rs`), and its true parent
just before its commit. Listing the ids as running was rejected, because that array has a fixed size. Counting them as aborted is wrong if the primary is alive.

**Test.** `read_node_opens_after_a_crash_inside_many_subtransactions` and `read_node_that_opens_inside_many_subtransactions_sees_whole_transactions`.

**Cost.** Such a start reads the status of every id since the oldest running one. A PostgreSQL that is built with assertions stops when a parent changes.

**Regression.** A model testing the fix found that a promotion kept the substitute parent, so a crashed subtransaction's rows stayed locked until an unrelated prepared
transaction ended. Prepared subtransactions now get their true parents, and a crash clears the others (`promotion_ends_a_crashed_subtransaction_beside_prepared_ones`).
