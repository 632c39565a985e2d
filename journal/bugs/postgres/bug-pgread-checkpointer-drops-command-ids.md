# One UPDATE changed rows twice

**Found by** a model testing compute nodes.

**Symptom.** With no fault, an UPDATE changed 5,006 of 100,000 rows twice and committed. Cursors returned later rows.

**Cause.** `TransactionIdIsInProgress` skips the caller's own entry of the process array. Processes outside that array have index
0, so the checkpointer and the background writer took the first backend's transaction for ended, and discarded its command ids.

**Fix.** Before it evaluates a rule, any process that is not in the array takes an unused index. Membership is looked up, not
inferred from the kind of process. The other calls of the rules (`GetOldestActiveTransactionId`, `GetOldestMultiXactId`, the
VACUUM table) read only shared state.

**Test.** `retention::fetch_from_cursor_after_checkpoint` and `random_transactions`.

**Cost.** None.
