# Speed of PostgreSQL compute nodes

Unless a section says otherwise, runs were on a 32-core VM whose disk and other cores were busy. Compare only figures from one table. The current figures
and their commands are in `docs/benchmarks.md`.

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

Pipelining was rejected without a run, and [built later](postgres-commit-path.md). Sending WAL early does not help, because the next flush always includes the newest records.
Releasing the lock inside the sync hook lets PostgreSQL's shared write position move backwards. Waiting outside the lock, as
synchronous replication does, lets a cancelled commit become visible before it is saved.

That gave 0.86 to 1.00 of stock.

## Commits and page misses on an idle machine

These runs were on a separate 32-core VM. A flush took 700 us with one client and 1,200 us with 64. A trace of system calls and
wake-ups showed five wake-ups of 50-130 us in a row besides the disk's, each of which also costs the waker 20-50 us.

| Change | Effect by itself | Kept |
|---|---|---|
| The log writes zeros ahead of small writes, so a sync converts no extent. | A 4 KiB write and sync: 252-263 to 177-185 us. pgbench with 32 clients: 9,045 and 9,053 to 8,683 and 9,690, within noise. The guess that this was the main cost was wrong. | Yes |
| The leader answers before it notifies followers, and notifies outside its lock. | It removes up to four sends from the traced path. Ratios to stock at 8 and 32 clients: 1.03 and 1.09 to 1.00 and 1.12, within noise. | Yes |
| The flushing backend polls. | Flushes are 30-70 us shorter. Up to 3% with 64 clients, and one client fell from 837-956 to 597-624. | No |
| Four threads serve page reads instead of one. | Select-only, 32 clients: 16,000-17,100 to 35,100-35,300. Read-write: a miss takes 430 instead of 560-600 us, 7,630-7,860 to 7,940-8,080. | Yes |
| Those threads poll for 200 us after a request. | A miss takes 340-350 us, 8,030-8,300. | Yes |
| Backends poll for their pages. | A miss takes 300-330 us, with no gain in throughput. | No |

Backend polling is in the commit "Serve a compute node's page reads on their own threads". Polling by `sched_yield` can lose a
time slice for each request on a saturated machine, so the agent now stops polling after a yield of over 200 us.

With 8 to 64 clients the result is 1.00 to 1.12 of stock. Most of the difference from the earlier figures comes from the machine:
on another VM of the same kind, without the second change, the ratios were 0.92 to 1.16. One client runs at about 600 or at 750-950
on either server, probably depending on whether it shares a core with its backend; its ratios of 0.77 and 1.36 on the two VMs show
only that. With data ten times shared buffers, two serial misses in each transaction leave 0.76 to 0.90. Only a local page cache
would remove those. Untried: one machine for each replica.

## The commit path of a lone writer

**Problem.** One client had 0.77 of the stock rate on a compute node, and `postgres stream` had 0.6 of `pg_receivewal`'s. With 16
clients through the stream, 2 of 8 cores were idle, and most of the log's network threads' time was in `send`, `futex` and
`epoll_wait`. So the limit is the round trip, which is about 0.63 ms for a log alone, of which the sync takes 0.19.

Each row changes one thing in the replicas. They ran one after another on a separate 32-core VM, with everything on its disk.
The compute columns are ratios to stock of the means of nine alternating 1 s runs, and the stream columns are means of five.

| Change | Log commit p50, ms | Compute, 1 client | 8 clients | Stream, 1 client, tps | 16 clients |
|---|---|---|---|---|---|
| None, first | 0.59-0.72 | 0.94 | 0.92 | 601 | 5,095 |
| None, last | 0.57-0.66 | 0.98 | 0.89 | 613 | 5,316 |
| A follower writes a small entry on its network thread | 0.59-0.61 | 0.86 | 0.90 | 645 | 5,353 |
| One network thread | 0.66-0.70 | 0.93 | 0.88 | 583 | 5,237 |
| A lone writer's second entry does not wait for the first | 0.63-0.68 | 0.88 | 0.91 | 599 | 4,740 |
| The network and writer threads poll | 0.55-0.60 | 1.20 | 1.10 | 665 | 5,678 |

None was kept. Only polling has a clear gain, and it takes six cores. Writing on the network thread saves a wake-up (0.31-0.41 to
0.23-0.27 ms with files in memory, on a busy machine), but a stalled disk would then block heartbeats and subscribers. Two more
attempts on the busy machine gained nothing: sending small record frames from the fan-out task (0.31-0.37 ms), and one `RWF_DSYNC`
write in place of a write and a sync (185-198 against 167-201 us).

The 0.77 was a wrong conclusion from medians of three: each run of one client is at one of two levels on either server, so a median
takes one level or the other. The manual now gives means.

In the final series on the separate VM, its host became contended during the runs with 32 and 64 clients, and both servers fell to
2,500-4,800 transactions a second, at ratios of 1.11 and 1.01. The manual takes those two rows from a second machine. Two figures of
earlier code were not measured again, and left the manual: a node start after 915 MB of WAL took 4.2 s, and an import of 6 GB to a disk 28 s.

**CPU for each MB of WAL.** Counting the log node had cut ingest from 220 to 45 MB for each CPU second. That measurement included
13 s in which the log only ran its timers and answered reports, at 2.8% of a core, for a backlog of only 40 MB. On a backlog of
361 MB with 72-byte records, one replica takes 1.9 to 2.0 CPU seconds with two copies and the archive, and the stream 0.5 to 0.6.
The profile of the network threads is flat: wake-ups 17%, routing 9%, copies in user space 9%, decoding 8% and record checksums 7%.
Not verifying those checksums again for the fan-out would save about 2% of the replica's time, so it was not tried.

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

Rising rates never made the new version fall behind, because a primary on the same machine slows down first. So the benchmark also
pauses the read nodes, writes a backlog and times its replay. The profile is flat: the library has 2% of the samples, against 26% for
PostgreSQL and 17% for its system calls. There is no relay tier.

## Scans

A new node's first sequential scan in a 3 GB database, in MB/s:

| Reads | Three runs |
|---|---|
| One page at a time | 57, 54, 48 |
| 32 pages a request | 355, 313, 331 |
| The same through eight I/O workers | 377, 424, 378 |

PostgreSQL 18's read streams already know the next blocks, so the library has no prefetch cache of its own to invalidate.

## A reader thread without a shard map

Each page reader thread first fetched the shard map on its first read. The partition test had only run on 16
cores or fewer, and failed twice in two runs on 32, where there are four such threads: a new session's read got no answer while the log was cut off.
Every thread now fetches the map before the node serves any page.

## After images on demand

These are single runs at a load average of 60 to 96 on 24 cores, with files in memory. The byte counts and profile shares hold, and the times do not.

| Goal | Measured |
|---|---|
| Less WAL | pgbench at scale 20, with 30 MB of buffers and cache: 595 bytes a transaction, against 7,367 on stock. |
| 0.9 of stock beyond shared buffers | Not shown. That run had 0.13, with stock's reads served from memory. Of 460 samples of backends, 222 waited for WAL, 132 for a read and 1 for a write. |
| `'latest'` never misses, and adds under 2 ms at p99 | 0 of 4,000 reads missed, against 55-85% under `'replica'`. On one node, p50 was 1.55 ms against 0.20, and p99 9.4 against 4.8. No quiet machine was measured. |
| Replay at 400 MB/s | 181-201 MB/s. The library and the lookups that it calls take about 45% of the startup process, so PostgreSQL's own floor is about 1.8 times that rate. |

## 47 read nodes

One run on 12 reserved CPUs of a busy machine, with files in memory and 24 MB of WAL in 6 s. The kernel's TCP counters gave the bytes. The replicas sent the
read nodes 46.8 MB, and no node forwarded over 13.3 MB, compressed. Lag p99 was 18 ms. The longest lag was 402 ms with one root paused, and 24 ms with one killed.

## Figures that were not measured again

On an 8-core VM, a start with 5,000 partitions (`compute_bench partitions`) took 555-704 ms after a clean shutdown against stock's 104-134, and 701-743 after a crash
against 772-876. With 682 MB of multixact segments (`compute_bench multixacts`), a primary started in 0.39-0.48 s. `pg_restore` of 796 MB took 1.28 times stock's time.
