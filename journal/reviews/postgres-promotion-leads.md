# Suspicions about PostgreSQL that lost no data

A model tried each once on real processes.

| Suspicion | Run | Result |
|---|---|---|
| A busy checkpointer applies `synchronous_standby_names` only after a promoted node's first commits. | The primary named an absent standby, and the read node's checkpointer was stopped during `promote`. | The node stayed in recovery, because that ends with a checkpoint. Its first commit then waited in `SyncRep`. |
| A stalled promotion fences a newer primary. | The read node's startup process was stopped during `promote`, while another primary started and committed. | With equal settings the promotion replaced that primary, as a later `start` would. With a higher `max_connections` there, the promoted node exited. The next primary had every commit in both cases. |
| A timeout makes a logical slot skip rows. | On a stock server, `statement_timeout` ended a query that was still processing the result of `pg_logical_slot_get_binary_changes`. | The slot had passed all 8 changes. PostgreSQL advances it before the function returns, so only `peek` and `pg_replication_slot_advance` deliver at least once. |
| The repair at a takeover fails on the directory of a crashed `CREATE DATABASE`, whose transactions have left `pg_xact`. | `stream_end::repair_accepts_an_orphaned_database_directory_that_is_older_than_pg_xact` | The repair runs in recovery, where PostgreSQL reads a missing segment as zeros. The primary opened. |

The setting concerns only stock standbys: a commit reaches the log through its WAL flush, whatever the setting is. By the source, a first commit could
still skip the standby if the checkpointer stalls twice, just before and just after the checkpoint that ends recovery.
It would have to stall within the few instructions between its check for a reload and its check for a request. A stock server also acknowledges commits
between a reload and the checkpointer's update, and the commit is in the log either way, so nothing was changed then. A stall of the postmaster
[reproduced it later](../bugs/postgres/bug-promotion-skips-synchronous-standby.md).
