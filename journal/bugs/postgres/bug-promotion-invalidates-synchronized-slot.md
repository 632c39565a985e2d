# A promotion invalidated a stock standby's synchronized slot

Seen in three fault runs, and isolated by a model testing on real processes.

**Symptom.** The physical slot's `catalog_xmin` was null on the promoted node. `VACUUM` then removed catalog rows, and the standby's slot got `rows_removed`.

**Cause.** Feedback only marks a physical slot dirty, and PostgreSQL saves it at the next checkpoint. That is harmless for a value that advances, but not for the first
`xmin`, `catalog_xmin` or `restart_lsn`: the saved slot retains nothing.

| Option | Assessment |
|---|---|
| A promotion asks the primary to save its slots | Nodes have no connection to each other, and it would cover neither `start` nor a crash. |
| The WAL sender saves the slot | An outage of the archive would stop the standby, and with it synchronous commits. |
| The heartbeat requests a checkpoint | A running checkpoint delays it, and it writes every dirty buffer. |
| The sweeper saves a slot that retains more than its file | Chosen. |

**Fix.** Every 20 ms the sweeper compares each dirty physical slot with its file, and calls `CheckPointReplicationSlots` if one retains more.

**Test.** `wal_consumers::feedback::first_feedback_of_a_standby_survives_a_failover_without_a_checkpoint`. The original scenario, with a synchronized slot and an immediate promotion, passed in 8 of 8 runs.

**Cost.** 50 wake-ups a second, with a read of 200 bytes for each active physical slot. The sweeper stops during a save.

**Limit.** Feedback of the last 20 ms, or during a save, can still be lost, as can feedback in transit. A standby sends it every 10 s by default, and waits for no reply.
