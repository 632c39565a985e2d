# A replaced primary returned stale large objects

**Found by** a model testing failovers.

**Symptom.** `select lo_get(777)` returned the old value after a new primary's commit.

**Cause.** Only plans with a relation confirmed the lease, but functions read tables without the executor.

**Fix.** Every plan, fast-path call and utility statement confirms it, except transaction control, `SET` and `SHOW`.

**Failed attempt.** Including `SET` kept a session from setting the timeout that ends its wait.

**Test.** `replaced_primary::replaced_primary_reads_no_table_through_a_function`.

**Cost.** `select 1` also waits while neither the log nor the archive answers.
