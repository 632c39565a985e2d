# A returning primary filled its disk

**Found by** a model testing automatic failover.

**Symptom.** After a switchover back to an earlier primary, PostgreSQL ended with "No space left on device".

**Cause.** The node copied all WAL since its last tenure, as in [the wait for the archive](bug-pgauto-failback-waits-for-archive.md).

**Fix.** The same.

**Test.** `silent_archive::start_needs_no_wal_of_an_earlier_tenure_or_of_old_summaries`. It shows that the node reads none of that WAL.

**Cost.** None besides that of the other fix.
