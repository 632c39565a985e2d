# SIGTERM to all of a node's processes hung the shutdown

Found by a model testing compute nodes. The fault during a start was found by the model that fixed the hang.

**Symptom.** systemd's default `KillMode` signals every process. PostgreSQL then waited for one of the library's workers without end, and the
service manager's SIGKILL emptied the unlogged tables. If the signals came during a start, the node exited, and also lost those tables.

**Cause.** The workers ignored a SIGTERM whose sender was not the postmaster. The kernel discards a second SIGTERM while one is pending, so the
postmaster's could be lost. During a start, the agent took the postmaster's clean exit for a failure, and did not archive the shutdown.

**Fix.** The library's `kill` sets a flag in shared memory when the postmaster sends SIGTERM to a child's process group, which it does only in a
shutdown. A worker obeys any SIGTERM once that flag is set. The agent archives a clean shutdown that precedes its report.

Two other designs were rejected. A worker that exits on every SIGTERM drops the read nodes' xmin until its restart. `postmaster.pid` also says
`stopping` during a smart shutdown, while sessions still run.

**Test.** `signals::shutdown_ends_a_worker_with_a_pending_sigterm` and
`metadata::start_and_promotion::sigterm_to_the_postmaster_too_during_a_start_keeps_unlogged_tables`.

The first start after a move needed another fix (bug-t12pg-sigterm-in-first-start-loses-unlogged-tables.md).

**Cost.** None.
