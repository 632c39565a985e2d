# A planned switchover emptied unlogged tables and lost asynchronous commits

**Found by** a model testing failovers.

**Symptom.** An unlogged table had 0 of 1,000 rows, and 5 to 9 acknowledged commits were gone.

**Cause.** The chosen node fenced the running primary.

**Fix.** The primary [shuts down first](../../design/postgres/clean-switchover.md).

**Test.** `failover::switchover_keeps_unlogged_tables_and_asynchronous_commits`, `switchover_fences_a_primary_whose_shutdown_stalls`, and the election's `switchover_waits_for_the_shutdown_that_the_first_fence_of_its_node_starts`.

**Cost.** Writes also stop for the shutdown and, with unlogged tables, for a start of the successor.
