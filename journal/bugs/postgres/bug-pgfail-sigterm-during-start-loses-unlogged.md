# One SIGTERM during a start erased unlogged tables

Found by a model testing the failures of compute nodes.

**Symptom.** The command exited with 0, and the next primary had empty tables.

**Cause.** A signal or a timeout dropped the start, which stopped PostgreSQL as in a crash after its first WAL record.

**Fix.** A primary that has restored the files of a shutdown, or accepts connections, completes its start and shuts down cleanly. A second
signal still ends it at once.

**Test.** `metadata::start_and_promotion::sigterm_before_the_node_is_ready_keeps_unlogged_tables`.

**Cost.** Such a start can outlast `--timeout`: by 60 s in 0.2.0, and [until the shutdown is archived](bug-t12pg-sigterm-in-first-start-loses-unlogged-tables.md) since. `ComputeNode::start` takes the stop request.
