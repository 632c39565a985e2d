# Speed of PostgreSQL compute nodes

All runs were on a 32-core VM whose disk and other cores were busy. Compare only figures from one table. The current figures
and their commands are in `docs/postgres.md`.

## Commits

**Problem.** The first version gave 0.84 to 0.96 of the pgbench rate of stock PostgreSQL with a synchronous standby. At 32 clients,
47% of wait samples were on the WAL write lock and 3% in the sync: one backend holds the lock for the whole round trip. Stock
PostgreSQL holds it only for its local sync, and waits for the standby outside it. On one machine, three replicas also share the
disk that two stock servers share.

Medians of three alternating 2 s runs on 12 cores, as transactions a second and the mean flush time:

| Who polls instead of sleeping | 1 client | 8 clients | 32 clients |
|---|---|---|---|
| Nobody | 545, 973 us | 3,223, 931 us | 8,228, 1,058 us |
| The agent | 572, 853 us | 3,553, 781 us | 8,780, 880 us |
| The flushing backend | 580, 907 us | 3,486, 835 us | 8,554, 920 us |
| Both | 598, 824 us | 3,578, 748 us | 8,859, 734 us |

The agent polls, on machines with at least 8 CPUs. Polling in the backend too shortened flushes but gained under 1% with several
clients, for a second core, so it was not committed. `commit_delay` of 100 and 300 us changed nothing beyond the noise.

Pipelining was rejected without a run. Sending WAL early does not help, because the next flush always includes the newest records.
Releasing the lock inside the sync hook lets PostgreSQL's shared write position move backwards. Waiting outside the lock, as
synchronous replication does, lets a cancelled commit become visible before it is saved.

The result is 0.86 to 1.00 of stock, so the target of 1.0 is missed. What remains is the log's latency for a single append. A
comparison with each replica on its own machine has not been run.

## Replay on read nodes

**Problem.** Replay fell behind far below the rate at which it can skip records. The first design ran stock redo for any record
with one resident page, on the guess that such records are rare. But each page that it fetches becomes resident, so a bulk update
pulls in page after page, one serial round trip at a time.

Now, if redo would have to fetch a page, the record's resident pages are evicted and the record is skipped. A pinned page falls
back to stock redo. Lag p99 of three alternating runs with one read node, and of one run with 47 on 12 cores:

| Load | Fetch | Evict |
|---|---|---|
| 1 node, 77 MB/s | 1,006-2,120 ms | 5-6 ms |
| 1 node, 140-153 MB/s | 8,183-9,418 ms | 8 ms |
| 47 nodes, 18-20 MB/s | 4,730-6,377 ms | 74-119 ms |

The cost moves to queries, which fetch evicted pages again. In one run of each, under constant index churn, range queries were 5%
slower on a node that held most of its data and 7% slower on one that held little, while the writer happened to be 21% faster.

The rate at which the new version falls behind was not reached, because the primary was the limit. The highest was 36 MB/s with 47
nodes on 20 busy cores, with lag p50 25 ms and p99 728 ms. There is no relay tier.

## Scans

A new node's first sequential scan in a 3 GB database, in MB/s:

| Reads | Three runs |
|---|---|
| One page at a time | 57, 54, 48 |
| 32 pages a request | 355, 313, 331 |
| The same through eight I/O workers | 377, 424, 378 |

PostgreSQL 18's read streams already know the next blocks, so the library has no prefetch cache of its own to invalidate.
