# A model's test of transactions and caches on real processes

## Method

Eight Python processes, six of them with asyncio, made transfers between 60 accounts with Zipf 0.9, on three log replicas and three page
servers behind TCP proxies. They mixed `run_transaction`, cancelled calls, pipelined conditional appends, a page in `unchecked_pages`,
truncations of a page that others read, and reads at old positions. The faults were kills of one node or of all nodes of a kind, pauses of nodes
and clients, partitions, lost replies, and requests that arrived after their connection was reset.

A separate checker saw only the clients' record. It required one writer for each version of an account, no visible write of a refused
attempt, no cycle of dependencies and real-time order, balanced snapshots, and the exact version for each read at a position. With reads taken
outside the transaction, it reported 304 violations in 173 commits.

| Run | Faults | Commits | Cancelled in doubt, and saved | Snapshots | Cache hits | Violations |
|---|---|---|---|---|---|---|
| Caches, 15 s | 3 | 837 | 8, 2 | 51 | 7,182 | 0 |
| Caches, `history = "3s"`, 90 s | 20 | 2,879 | 11, 6 | 184 | 26,387 | 0 |
| Caches, TLS, 90 s | 20 | 2,055 | 1, 1 | 124 | 18,539 | 0 |
| Caches, `history = "3s"`, 130 s | 35 | 3,830 | 66, 19 | 257 | 34,593 | 0 |
| No caches, 130 s | 35 | 5,730 | 111, 32 | 399 | 0 | 0 |

The load average was 60-150, so the rates mean nothing.

## Single cases

| Case | Result |
|---|---|
| A forced recovery that loses cached versions, during a transaction | `EpochEnded`, and right pages after `accept_epoch` |
| A cache that is paused until the log is trimmed, and then reads from the archive | Right pages |
| A rolling upgrade from 0.2.0 | Right cached reads throughout. Transactions fail with a clear error until the last node. |
| The same with a delayed append | [A refused batch was saved](../bugs/client/bug-invalid-conditional-append-is-saved.md) |
| A transaction that fits in no index | [It never returned](../bugs/client/bug-fenced-transaction-repeats-forever.md) |
| NULL for each pointer argument of the C API | An error that names it, or the documented default |
| 1,361 cancelled waits of asyncio subscriptions, and cancelled opens, appends and transactions | No lost item, and no session left open |

`log recover`, custom formats, and the C client under faults were not tried.

## The simulator's rare path

An unrelated change left no seed that detected `IgnoreOriginTerm`. It needs a forced recovery from a deposed leader whose unsaved entries the
others have replaced, which 400 seeds reached by chance. Seeds 400-439 now arrange that, and the first 400 run as before.
At first only 2 of them detected it. With the recovery early in the run, 7 do. `ForgetConflicts` was detected by 1 of 300 seeds, so half of
these seeds also name future positions, whose conditions fail at first and hold later. 5 of the 40 detect it.
