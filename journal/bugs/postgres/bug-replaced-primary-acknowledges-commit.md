# A replaced primary acknowledged the commit of an open transaction

**Found by** a model reading the primary's lease.

**Symptom.** After a new primary had opened, `COMMIT` succeeded on the previous one, and the rows were on no node.

**Cause.** `COMMIT` is exempt from the lease, because the log's fence stops it. But PostgreSQL flushes no WAL with
`synchronous_commit = off`, or if the transaction changed only unlogged or temporary tables.

**Fix.** Such a commit confirms the lease first, if its transaction has an id. That includes the implicit commit of a long statement.
A transaction with only `NOTIFY` or `pg_notify` gets its id after the commit hook, so those two mark it for the same check.
Any other transaction without an id has changed no table, and each of its statements confirmed the lease.

**Test.** `replaced_primary::replaced_primary_acknowledges_no_commit_of_an_open_transaction`.

**Cost.** Such a commit waits, and can be cancelled, while neither the log nor the archive answers.

**No bug.** By the source, `PreCommit_Notify` can wait for a lock after that check. The check shows that the `COMMIT` had arrived before any new primary opened, and no
later query on the node can see its rows. So clients observe a commit without a flush just before the takeover, whose reply was slow, and a takeover may lose those.
Taking that lock before the check would hold it during the commits of `postgres_fdw`, which can wait for the same lock in another session.
