# The commit path of a compute node

Runs were on 12 reserved CPUs of a 32-core Intel VM (2.1 GHz), whose other 20 had a load average of 50 to 120 and shared its disk.
Equal runs differ by 20%, so compare only within a row. Rates are transactions a second of pgbench at scale 20, in shared buffers,
from three alternating 2 s runs. Stock has a synchronous standby.

## Where a commit's time goes

A trace of system calls, wake-ups and block requests with 8 clients. The times are typical, from a few flushes.

| Hop | Time, us |
|---|---|
| The agent reads `pg_wal`, checks the CRCs and sends. The leader's network thread wakes. | 35-50 |
| The leader sends to both followers. A follower's peer thread wakes. | 100-300 |
| It wakes the writer thread. | 25-140 |
| The write, and the wake-up after it. | 130-300 |
| The device flush, which waits for another replica's, and the wake-up after it. | 100-200 |
| The acknowledgement. The leader's peer thread wakes, and answers the polling agent. | 70-130 |
| The agent wakes the backends. | 15, and their wake-up |

A round trip took 450-800 us, of which the device needs about 170: that is the floor. Most of the rest is seven wake-ups of idle virtual
CPUs, of 10 to 300 us each. Stock has two syncs in a row, but fewer wake-ups. A third of the CPUs was idle with 32 clients.
A commit waits for the flush in progress and then for its own, and holds its row locks meanwhile.

## Waiting without the WAL write lock

PostgreSQL syncs under `WALWriteLock`. So between two round trips the flushing backend woke, woke its waiters one by one, and one of
those wrote the next WAL and woke the agent.

[An earlier attempt](postgres-compute-speed.md#commits) stopped because a hook that releases the lock lets the write position move back.
`XLogWrite` publishes a private copy of it, and the exported `GetXLogWriteRecPtr` refreshes that copy. So the hook releases the lock, waits,
takes the lock again, raises the shared position to its own end, and refreshes. If a process that needed a WAL buffer has written further
meanwhile, the hook waits for that too, with the lock. A sync at the end of a segment keeps the lock, since the caller's loop continues.
PostgreSQL's flush position is still never past the saved WAL, so WAL senders, evictions and visibility need no change.

Requests are a position in shared memory, with an `eventfd` only for an idle agent. One futex call wakes a flush's backends, and only those.
The position is that of finished insertions, so the agent no longer parses a page that is still being filled.

| Two series | 8 clients | 32 clients |
|---|---|---|
| Stock | 7,833-8,378; 3,001-5,846 | 11,717-12,014; 8,883-10,095 |
| Before | 5,546-5,987; 4,012-5,695 | 9,244-9,350; 8,317-8,585 |
| **One flush at a time** | 6,251-6,341; 4,281-6,605 | 9,391-10,010; 8,486-9,958 |
| Two at a time, first series | 5,605-5,759 | 8,789-9,562 |
| Every request at once, second series | 4,533-5,696 | 6,927-8,212 |

The gain is 8-9% with 8 clients and 4-9% with 32. Overlapping flushes were expected to win, and lost: the leader holds a second entry for up
to 1 ms, the replicas sync one entry at a time, and smaller groups cost up to 60% more of their CPU. They may win where a round trip exceeds 1 ms,
which was not measured. The queue supports them.

## Polling in the log replicas

Each thread polled for 1 ms after a write, and backed off as the agent does.

| Who polls | 8 clients | 32 clients | Replicas' CPU with 8 clients, us a transaction |
|---|---|---|---|
| Nobody | 4,907-5,395 | 7,831-8,277 | 276 |
| Writer and peer threads | 5,910-6,022 | 6,181-8,314 | 681 |
| And the leader's network thread | 5,666-6,590 | 6,471-8,143 | 793 |

Not kept: 17% more with 8 clients, 10% less with 32, and three more cores. Polling for only 250 or 400 us gained nothing in seven runs of each.
The likely cause of the loss is that a polling CPU does not look idle to the scheduler. Replicas on their own machines would have only the gain, and that is the next thing to try.

## What stands in the way

Each commit also writes `pg_wal` under the lock, for 15-45 us. Half of that walks the buffer heads of ext4's large folios, as on stock.
The agent's reads may create those, and `POSIX_FADV_RANDOM` is untried.

The larger limits are the wake-ups above, and three replicas on the disk that two stock servers share. The library takes about 1% of a backend's time under order entry.
Beyond shared buffers, a miss takes about 135 us against 85 for stock's read of this disk. Twice stock would need half the CPU time
for a transaction, and the cluster and the agent alone take over a third of it.

An eviction of a dirty page waits for the log only if the page changed after the last flush. Under a commit load its page is older than that,
so nothing was built for it. A miss already asks at the page's last written LSN or a position of 100 ms ago, so it does not wait for the log.

## The figures of 0.3.0

Each ratio is of the means of three alternating 2 s runs on 12 reserved CPUs. Other work shared the disk. It stalled both servers in the runs marked \*, where stock's slowest run had 700-1,000 tps.

| Ratio to stock with 8 and 32 clients | 5a5f6a57 | 4b2f7c06 | With a steadier disk, in four or five runs |
|---|---|---|---|
| pgbench in buffers | 0.91, 0.76 | 1.75\*, 0.92 | 0.76, 0.79; 0.79, 0.76 |
| Orders in buffers | 0.84, 0.84 | 1.10\*, 0.86 | |
| pgbench, ten times the buffers and cache | 1.01, 1.13 | 1.08, 0.95 | |
| Orders, ten times | 0.92, 0.77 | Not run | |
| pgbench in buffers, all files in memory | 0.58, 0.66 | | |

The goal of 1.0 in buffers is missed, and by more the faster the disk is. With 8 clients, wait samples give a commit 645 us on the node, which is one and a half round trips, and 470 us on stock.
Without a disk a transaction takes 325 us more than on stock, so the cost is the wake-ups and CPU time of each flush. The node's CPU time in a profile on shared CPUs:

| PostgreSQL | Log replicas | Agent | Page servers | pgbench |
|--:|--:|--:|--:|--:|
| 33% | 35% | 13% | 12% | 7% |

Twice stock on shared cores would need the cluster to cost nothing. No run had the replicas on machines of their own.

| Attempt | Stock, 8 clients | Before | After | With 32 clients |
|---|---|---|---|---|
| Spin for 50 us before sleeping on `WALWriteLock` after a flush | 8,050-9,438 | 6,412-7,085 | 6,233-6,766 | 11,957-12,737 to 11,836-13,095 |
| Two flushes at a time, and a leader that seals a lone writer's second entry at once | 8,043-8,793 | 6,435-6,752 | 6,340-6,717 | 12,258-15,041 to 11,605-14,721 |
| No polling for pages in backends, ten times the buffers | 2,631-3,415 | 3,035-4,004 | 2,008-3,881 | 6,630-7,696 to 6,111-7,720 |
| Nor in the agent | | | 2,550-4,163 | 4,162-7,798 |

None was kept. The wrong guess was a convoy on that lock: it has 1% of the wait samples. Passing WAL to the agent in shared memory was not built, since the write of `pg_wal` is 0.5% of the profile.

## Test

`group_commit` runs commits beside a bulk load and segment switches, with 32 kB of WAL buffers. Without the second wait, the flush position passed
the log in three of three runs. Without the refresh, the server crashed in three of three.
