# While a stock primary streams, retention deletes nothing

This bug is open.

- **Found by:** a model testing the operator's tools.
- **Symptom:** with a `retention` of 2 s and a database of 37 MB, the archive held all 421 MB of log since the import, and 141 MB of page snapshots.
- **Cause:** the import's metadata snapshot is the only one, and every node's start replays the WAL after it, so its pin never advances. A pin keeps page snapshots too.
- **What a fix needs:** metadata snapshots during a stream, which need a PostgreSQL that replays its WAL. Without one, deleting the log would leave no way to start a node.
- **Rejected:** pins that keep only log. The log, three quarters of the growth, would stay unbounded, and pinned positions would no longer be restorable.
- **Test:** `archived_log_expires_while_a_stream_runs`, which is expected to fail.
