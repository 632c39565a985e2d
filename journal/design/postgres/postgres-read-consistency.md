# Reading the latest commit on a read node

## Problem

35-43% of reads on a read node missed a commit that had just returned, and an application could only poll LSNs itself.

## Its latency

Right after a commit, a read took 2.0 ms at p50 and 5.8-10 at p99. The leader held the confirming entry for the writer that had just appended,
until a timer that rounds up to the next millisecond. It now paces entries only for two or more writers: 0.60 ms and 1.55, against 0.13 and
0.24 under `'replica'`. Both ran on reserved CPUs of a busy machine.

Four series of 2,000 reads on the code of 0.3.0 missed no commit. p50 was 0.76-0.89 ms against 0.16-0.18, and p99 was higher by 0.93, 0.98, 1.86 and 2.54 ms. The last is above the goal of 2 ms.

## Where a statement waits

The target is the log's saved position, which the leader confirms with a majority. It involves no primary, so a change of primary cannot
make it stale. The agent makes one call at a time for all sessions, and uses only a call that began after the request.

| Hook | Verdict |
|---|---|
| `ExecutorStart`, with a new snapshot | A table that was just created has already failed the parse, and `REPEATABLE READ` has its snapshot. |
| `post_parse_analyze` | The same, and a prepared statement skips it. |
| **`recv` on the client's socket** | Chosen. It precedes everything that a message causes. |

- An error inside `recv` would lose the protocol's state. So a failed wait is recorded, and the hooks that guard a primary's lease raise it.
  It also [replaces any earlier error](../../bugs/postgres/bug-pgrows-latest-stale-catalog-error.md), and a statement without a wait fails.
- TLS and large messages take several calls. `FIONREAD` before the wait counts the bytes that the wait also covers.
- `SET ...; SELECT ...` arrives in one message, so the setting's assign hook waits too.
- A transaction's own lock can block the replay that it waits for. With only a timeout, its `COMMIT` after an `ALTER TABLE` on the primary
  stopped the node's replay for 30 s, and the session was then terminated. The wait now reads the lock table after 20 ms, 40 ms and so on;
  `pg_blocking_pids` failed, because it does not find the startup process. `COMMIT` and `ROLLBACK` then run, and any other statement fails with 40001.
- A conflict with a snapshot or a buffer pin is in no lock queue, and PostgreSQL does not export its flag. So the startup process [publishes the transactions](../../bugs/postgres/bug-pgrows-latest-read-committed-deadlock.md)
  for which it waits. For a pin, `HoldingBufferPinThatDelaysRecovery` is exported. Both fail with 40001 as well.
