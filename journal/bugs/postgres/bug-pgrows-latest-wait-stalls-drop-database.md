# `DROP DATABASE` stopped a read node's replay for 30 s under `'latest'`

**Found by** a model testing read nodes.

**Symptom.** Replay waited for the database's sessions to exit, and they waited for replay.

**Cause.** The wait ended for a cancellation or a termination, but a recovery conflict sets neither flag.

**Fix.** One function says whether an interrupt will end the statement, for this wait and for page reads. It now covers recovery conflicts and lost connections, and the wait gains `transaction_timeout`. Reading the code showed two more flaws: the wait counted toward the idle timeouts, and it ignored a barrier at the end of a transaction.

**Test.** `read_consistency::comparison::each_kind_of_conflict_ends_the_wait_of_only_the_conflicting_session` and `wait_counts_toward_no_idle_timeout`.

**Cost.** None.
