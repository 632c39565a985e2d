# A switchover stopped the primary for a node that could not restart

**Found by** a model testing the fixes of 0.4.0.

**Symptom.** With an unlogged table and an error in the `pg_hba.conf` of the successor, no primary was left. No release had this.

**Cause.** The dry run checked a promotion, but the takeover was a start.

**Fix.** A node that has unlogged relations or raised settings checks its local configuration files in the dry run.

**Test.** `failover::switchover_keeps_the_primary_if_the_successor_could_not_restart`.

**Cost.** A listing of the data directory and a few short runs of `postgres`, before writes stop.

**Failed attempt.** A check in the data directory itself always fails, because `postgres -C shared_memory_size` takes its lock file. It now runs on links to the files.
