# Where the time goes on many machines

## Questions

One machine cannot answer these, because its nodes share one disk and have no links.

1. Does month-end hold for its whole 26 minutes with 150 GB on real disks, while a page server crashes, another is destroyed and
   the log leader crashes? The smallest cluster is the one whose disks hold two copies.
2. At the full rates, which machine reaches a limit first, and which limit? The suspects are the log leader's link, the relays, and
   one slow page server that slows every writer.
3. Do the fixes for what those runs find work on the machines that showed the faults?

## The machines, and the size that they allow

Cloud VMs on shared AMD EPYC hosts, with 4 GiB of memory for each core and 25.7 GB of free disk. Their traffic passes through a
user-space tunnel on their own cores. **The hosts withheld 10-25% of the CPU time on average and up to 60%, so every run is void for latency.**

| Limit | Measured | Method |
|---|---|---|
| One TCP stream | 130-190 MB/s; 300-440 between some pairs | 2 s of writes, 20 pairs |
| All streams from an 8-core machine | 555-770 MB/s | The same, to five machines |
| A log leader, which receives the log once and sends it twice | About 245 MB/s | The tunnel's one thread was 73% busy at 185 MB/s |
| Disk | 50,000-107,000 page reads a second, 1.7-3.2 GB/s of writes | `surgepage probe` on four machines, for seconds. Some later stalled for up to 4.5 s |

**The full size was not run.** Two copies of 3 TB and the burst's new pages need 300 such disks. The preload passes through the log, so it
takes at least 3.4 hours, for which those 720 cores cost 2,400 core-hours. We had two hours and 550.

Every machine sampled `/proc/stat`, `/proc/diskstats`, `/proc/net/dev` and its processes' times every 2 s, and one client sampled `status --json`.
In the tables of shares, each figure is a percentage of all cores' time, averaged over the machines of a role:

| Column | Meaning |
|---|---|
| Computing | User time of surgepage |
| System calls | Its system time, for sockets and disks |
| Sending | All other busy time: the tunnel and the kernel's network threads. It includes the samplers |
| Withheld | Steal: a core had work, and waited for its host |
| Idle | No work, I/O wait included. The load is open loop, so this is waiting for requests or for another machine |
| Disk | Apart from the others: the share of the time with a request at the device |

## Run 1: a twentieth of everything, with three faults

`init-bench workloads/month-end-floors.toml --scale 0.05 --cores-per-server 1 --no-archive`, with TLS, at b4d03ad8: 150 GB, 17.5 MB/s and
12,500 reads a second. It had 16 two-core page server machines, three 8-core log replicas and three 4-core clients. The disks ended 93% full. One run.

**All 58.7 million pages were right, and every copy had all 176.6 million records. The run does not hold:** 4,768 of the burst's 15 million reads
failed, 6% of its log was not saved, pushback lasted 112 s, and its read p99 was 11 times the floor's.

| Phase | Took, s | Least possible, s | 50% / 90% / all finished, s | Read p50 / p99, ms | Commit p50 / p99, ms |
|---|--:|--:|---|---|---|
| Preload | 1,009 | 610: 150 GB at 245 MB/s | Clients 995 / 1,007 / 1,007; servers all within 2 s | | |
| Floor | 40 | | | 3.4 / 35 | 7.0 / 38 |
| Normal | 180 | 180 | Servers trailed the log by 0 / 0 / 0.1 ms | 3.7 / 40 | 6.4 / 43 |
| Burst | 1,200, for 94% of the log | 1,200 | By 0 / 0.3 / 9 ms | 6.5 / 381 | 16 / failed |
| Rebuild, in the burst | 636 | 9: 1.3 GB for each server at 150 MB/s | 400 / 584 / 632 | 6.0 / 121 in the median second | |
| Draining the backlog | Over 254 | 14: 365,000 pages, read and written at 50,000 a second | 32 / 124 / over 254, when the override ended | 5.0 / 293 | 6.7 / 295 |
| Reading back 314 GB | 513 | 210: three clients at 500 MB/s | Clients 458 / 511 / 511 | | |

| Phase | Role | Computing | System calls | Sending | Withheld | Idle | Disk |
|---|---|--:|--:|--:|--:|--:|--:|
| Preload | Log replicas | 3 | 2 | 14 | 12 | 69 | 12 |
| | Page servers | 3 | 3 | 9 | 12 | 74 | 7 |
| Normal | Log replicas | 2 | 3 | 11 | 9 | 74 | 17 |
| | Page servers | 4 | 6 | 18 | 16 | 56 | 12 |
| | Clients | 5 | 6 | 17 | 21 | 51 | 0 |
| Burst | Log replicas | 3 | 3 | 12 | 13 | 69 | 18 |
| | Page servers | 6 | 6 | 16 | 20 | 51 | 28 |
| | Clients | 9 | 7 | 16 | 28 | 41 | 0 |
| Rebuild, to 90% | Page servers | 7 | 7 | 18 | 20 | 49 | 32 |
| Draining, until each had finished | The median page server | 8 | 11 | 18 | 9 | 48 | 68 |

On the median server in the burst, 14% of the reads waited over 1 ms for the disk, 2% for their position, 1% for the CPU, and none for replay.

| The last ones | Why |
|---|---|
| Preload | Waiting for others: everything waits for one stream from the leader to its faster follower. The rate fell from 185 to 110 MB/s when the leadership moved to a slower machine. |
| Read p99 | Slower machines. One client got a third of the CPU time that it asked for, so its own sends were over 100 ms late. It had 4,500 of the failed reads, and shed 3,945 of them unsent. |
| The other clients' 268 failed reads, and most pushback | A second fault. While shards had one copy, the disks of three of their servers took 35 ms to 4.5 s for a read. |
| Rebuild | By design it takes only spare capacity. Of the last three, two had disks with 8-9 ms for a read, and one a CPU that was 52% withheld. |
| Draining | Slower disks: 10, 19 and 55 ms for a read, against a median of 0.7. |

| Fault, in the burst | Effect |
|---|---|
| 8:02: a page server's machine loses power for 5 s | No failed read and no pushback. It served again within 4 s of its start. |
| 10:02: another is destroyed | No failed read and no pushback from that alone. Without an archive the log is kept until the rebuild ends, and reached 9 GB. |
| 12:02: the log leader is killed for 5 s | Four reads failed. The same second began 21 s of pushback by a server whose disk took 35 ms. |

## Run 2: the full rates, on a fiftieth of the data

The same workload at `--scale 1 --data-scale 0.02`: 48 clients, 250,000 reads a second and an offered 350 MB/s for 20 minutes, with TLS and no archive. The database
began at 60 GB, which is what the preload's time allowed, and the lag bound was 2.1 GB. It had 76 two-core page servers, 24 four-core clients and three 8-core
log replicas: of 92, 34 and 7 machines, mostly those with the least steal in a 20 s trial. The build had the first fix below. One server was destroyed at 19:00 of the burst. One run.

**All 424.9 million pages were right, and every copy had all 1,043 million records. The run does not hold:** the burst saved 98 MB/s, with 671 s of pushback.

- **Our script spoiled the read latencies.** To avoid the second bug below, it stopped half of the clients in turn during the preload, and it never released one of them. That
  machine was stopped for 10 s in every 20, and had 7.7 million of the 9.0 million failed reads. The table has the median second of the 8 in 20 when it had caught up.
- The other 1.3 million, 0.3% of all reads, failed on eight client machines. The two with 88% of them had periods with about half of their time withheld.
- `memory_limit` was raised to 600 MB for the new pages. A server used 524 MB, and its final data allowed only 415.

| Phase | Took, s | Least possible, s | 50% / 90% / all finished, s | Read p50 / p99, ms |
|---|--:|--:|---|---|
| Preload | 467 | 245: 60 GB at 245 MB/s | Clients 453 / 463 / 463; servers all within 2 s | |
| Floor, before and after | 40 | | | 2.5 / 17; 2.9 / 23 |
| Normal | 180 | 180 | Servers trailed the log by 0 / 0 / 2 ms | 4.6 / failed |
| Burst | 1,200 for 28% of the log; 4,270 for all, extrapolated | 1,710: 420 GB at 245 MB/s | By 3 / 14 / 79 ms | 4.7 / 117 |
| Rebuild, in the burst | 28, after the timeout of 20 | 0.3: 35 MB for each server | 4 / 12 / 24 | 7.7 / 97 |
| Draining the backlog | 16 | 1.3: 33,000 pages | 4 / 8 / 16 | 5.4 / 327 |
| Reading back 220 GB | 41 | 18: 24 clients at 500 MB/s | Clients 20 / 30 / 41 | |

So the preload took 1.9 times its limit, and the burst 2.5 times. The check took 197 s.

| Phase | Role | Computing | System calls | Sending | Withheld | Idle | Disk |
|---|---|--:|--:|--:|--:|--:|--:|
| Preload | Log replicas | 3 | 3 | 17 | 9 | 68 | 9 |
| | Page servers | 2 | 2 | 6 | 8 | 83 | 3 |
| Normal | Log replicas | 4 | 3 | 15 | 10 | 68 | 9 |
| | Page servers | 7 | 8 | 29 | 15 | 42 | 20 |
| | Clients | 8 | 7 | 29 | 15 | 40 | 0 |
| Burst | Log replicas | 5 | 3 | 16 | 12 | 64 | 12 |
| | Page servers | 8 | 8 | 30 | 14 | 40 | 24 |
| | Clients | 8 | 7 | 29 | 14 | 41 | 0 |
| Rebuild, to 90% | Page servers | 9 | 9 | 30 | 13 | 39 | 22 |
| Draining, until each had finished | The median page server | 9 | 9 | 31 | 6 | 40 | 28 |

On the median server in the burst, 5% of the reads waited over 1 ms for their position, 4% for the disk, 2% for the CPU, and none for replay.

| The last ones | Why |
|---|---|
| Writers, in 56% of the burst | A slower machine. Two of the 76 servers caused 60% of the pushback. Their hosts withheld 43 and 49% of their time, against a median of 13. |
| Writers, otherwise | The log's links. One follower was behind in 61% of the samples, and the other then sent the log to nearly all servers. |
| Rebuild and draining | Slower machines: the last three of each had 50-63% of their time withheld. |

## Pushing further

One run each, without a wrong page or a lost record.

| Case | Result |
|---|---|
| 64 unselected servers, 250,000 reads a second, log rates rising to 350 MB/s | The saved rate fell from 96 to 13 MB/s. [Fixed](../bugs/store/bug-read-guard-compounds-across-servers.md). Reads failed only on the four most starved of 16 client machines. |
| 48 writers with 8 MiB in flight each | Half of the leader's link carried resent batches. [Fixed](../bugs/log/bug-refused-appends-fill-the-leaders-link.md). |
| A leader that gets a quarter of its CPU time | 43 MB/s instead of 129. It now [hands over](../design/control/slow-nodes.md#a-leader-whose-host-withholds-its-cpu). |
| 150 servers on 75 machines, through relays, at 30,000 reads a second | 169 MB/s of 350, as without relays. No read failed. |
| The same at 40 MB/s, with one relay's link capped at 20 Mbit/s for 14 s | No read failed, but 2.8 s of pushback, and p99 rose from about 25 to 580 ms. Not traced. |
| 75 servers at 80 MB/s and 30,000 reads a second: the usual mix, uniform writes, only scans, reads after writes | All saved, no failed read, p99 of 34, 48, 38 and 67 ms. |
| The same, with half of the records and 30% of the reads on one page | All saved, with 6 s of pushback. **2,936 of 450,000 reads were refused**, and p99 was 938 ms. Its two copies must each take 300,000 records a second, and share 74 MB/s of replies. |

## What stands in the way

| Limit | Measurement | What would lift it |
|---|---|---|
| The slowest page server sets the write rate | In run 2, that worker was under half busy and its disk 35%, with reads of 1 ms. It is excluded only at 85% busy or 10 ms, and a wake-up that its host delays counts as idle time. | Report the granted CPU share as the log replicas do, and compare copies by it. Any two servers share a shard, so only one could be excluded at a time: several need shards moved by speed. What limits such a worker's replay was not traced. |
| Replication uses one TCP stream for each follower | One stream carried 174-176 MB/s where four carried 334-336. The best minutes of any run saved about 185. | Several streams, for about 245 MB/s. Not built: reordering touches the handling of large entries and slow links, and 350 would still be out of reach here. |
| The leader moves three times the log | Its tunnel took about 0.18% of a core for each MB/s received, and 0.12% for each sent. A follower would need 103% at 350 MB/s. | Faster machines. A chain through the followers would only move the bytes to them. |
| Read latency is the machines' | The floor's p99 was 17-35 ms. The tunnel took twice the CPU time of the servers, and the hosts withheld as much as the servers used. | Machines with their own cores. Run 1's question about 1.25 times the floor is open until then. |
| A rebuild in a burst takes 70 times its limit | Run 1 had single copies for ten minutes, in which two disks stalled and reads failed. | Copy from and to fast servers at full speed, whatever the slowest can spare. |

## Run 3: run 1 again

**The question.** Run 1's samples show that all of its 112 s of pushback, except 6 s at the start, fell in the ten minutes with single copies, when no slow server can be excluded.
The [rebuild](../design/control/spare-capacity.md#a-rebuild-in-a-long-burst) and the [exclusion](../design/control/slow-nodes.md#a-copy-that-sleeps-while-it-falls-behind) have changed since.
Does the same run now save all its log and fail no read? One machine cannot tell, since it has neither the disk space nor disks that slow down one at a time. The smallest cluster is that of run 1.

The options, roles and sizes were those of run 1, with an optimized build without link-time optimization and without the override that drains the backlog. Of 19 page server machines and 4 clients, we dropped the three
and the one with the most steal in a trial of a minute. One run, which held 68 cores for 52 minutes.

**All 58.8 million pages were right, and every copy had all 186.4 million records. No read failed, and all the log was saved without pushback.** The burst's read p99 was 13.7 ms, which is 1.6 and 1.8 times the two floors', against a goal of 1.25.

**These machines were also quieter.** The hosts withheld 6% of the page servers' time in the burst, not 20%, and no disk was slow: reads took 0.3 to 0.5 ms. No copy was excluded. So the run shows the faster rebuild and the steady lag, but not the new exclusion, and it is still void for latency.

| Phase | Took, s | Least possible, s | 50% / 90% / all finished, s | Read p50 / p99, ms | Commit p99, ms |
|---|--:|--:|---|---|--:|
| Preload | 1,002 | 610 | | | |
| Floor, before and after | 40 | | | 1.9 / 8.7; 1.8 / 7.5 | 17; 21 |
| Normal | 180 | 180 | | 2.0 / 15.9 | 23 |
| Burst | 1,200 | 1,200 | | 2.0 / 13.7 | 26 |
| Rebuild, in the burst | 61, not 636 | 9; 13 at the cap of 100 MB/s | 33 / 37 / 61, from samples 4 s apart | p99 of 14.6 in the median second | |
| Reading back | 209 | 210 | | | |

| Fault, in the burst | Effect |
|---|---|
| 8:12: a page server's machine loses power for 5 s | It served 5.6 s after its start, of which opening the store with 4.2 GB of lag took 4.4. The worst second's p99 was 28 ms. |
| 10:12: another is destroyed | Shards had one copy for 83 s, of which 20 are `rereplication_timeout`. The run's worst second, 119 ms, came just before the rebuild began. |
| 12:05: the log leader is killed for 5 s | The worst second had a read p99 of 8 ms, and a commit p99 of 117. |

The lag stayed at 0.85 to 0.87 of the bound on every server, where run 1 had drifted to 0.88 to 0.94. The leader also handed over twice: for `SlowCpu` in the preload, and for `SlowLink` late in the burst.

**What stands in the way of 1.25.** It is not the burst: the normal phase, with the same reads and a ninth of the log, had the higher p99. Of the burst's reads, 4.9% waited over 1 ms for their position, 1.9% for the disk,
0.2% for the CPU and 0.001% for replay. In the first floor those were 2.7%, 1.8%, 0.01% and none. A log replica's host withheld 30% of its time, and page servers follow the log from the followers. The median second's p99 was 12.4 ms
before the faults and 8.4 ms after the leader change, under the same load, so the machines vary by more than the goal allows.
