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
