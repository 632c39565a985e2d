# SIGTERM to all processes during the first start lost a stock server's unlogged tables

Found by a model testing compute nodes.

**Symptom.** The first primary after `end-stream`, or after the import of a stopped server, got SIGTERM in every process while its startup process
ran. The agent exited with `PostgreSQL ended with exit status: 0`, and the next primary had empty unlogged tables.

**Cause.** A startup process without WAL to replay ignores the request, and a shutdown checkpoint follows. That moved the log's end past the stock
server's snapshot. The heartbeat worker had exited before it could log the restored BRIN pages. So the agent archived no newer snapshot, which would
have prevented their repair.

**Fix.** If the snapshot is a stock server's, the worker delays its exit until the startup process allows WAL or begins redo. In the first case it
logs the pages and sends a primary's heartbeat, so the agent archives the shutdown. The postmaster waits for the worker before its checkpoint.

**Test.** `signals::sigterm_during_the_first_start_keeps_the_stock_servers_files`.

**Limit.** From reading: the worker waits for 60 s at most, because it cannot tell a failed startup process from a slow one. The tables are still lost
if the signal comes in that start and the startup process then takes longer, as in an outage of the log.

**Cost.** If the startup process fails during such a shutdown, the node exits up to 60 s later.

## No timeouts, in 0.3.0

A pause of the startup process for 62 s reproduced the limit (`signals::sigterm_during_a_stalled_first_start_keeps_the_stock_servers_files`).

That process now sets a flag in an `atexit` handler, and the worker waits for that flag instead of a timeout. Its process id would not do: it could fail before it
has published one. If it ends without exit handlers, the postmaster stops all children as in a crash. `sigterm_during_a_first_start_that_fails_ends_the_node` covers the failure.

The agent had the same mistake: 60 s after a start had timed out, it ended PostgreSQL as in a crash. It now waits for the clean shutdown, as after SIGTERM.
One run with `--timeout 10s` and a pause of 85 s exited with 1 after the pause, and the next primary had the unlogged table.
