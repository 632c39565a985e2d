# While a stock primary streams, retention deletes nothing

- **Found by:** a model testing the operator's tools.
- **Symptom:** with a `retention` of 2 s and a database of 37 MB, the archive held all 421 MB of log since the import, and 141 MB of page snapshots.
- **Cause:** the import's metadata snapshot is the only one, and every node's start replays the WAL after it, so its pin never advances. A pin keeps page snapshots too.
- **Fix:** a read node publishes a snapshot at a restartpoint, as a base backup from a standby is taken. The snapshot carries the import's start of the
  repairs of sequences and BRIN indexes, which also marks it as a stock server's. None is taken at a shutdown checkpoint, where it could hide that of
  `end-stream`, or while a database lacks its pages. Read nodes have no fence, so their snapshots share no chunk of the database's files, and each
  deletes only the chunks of the snapshots that it deletes.
- **Limit:** without a read node nothing changes. The stream could start one when a snapshot is due, but that would download and replay all WAL since the last.
- **Rejected:** pins that keep only log. The log, three quarters of the growth, would stay unbounded, and pinned positions would no longer be restorable.
- **Test:** `archived_log_expires_while_a_stream_and_a_read_node_run`.
