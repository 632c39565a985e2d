# Fan-out to many workers

## Problem

With 100 servers, read p99 was 105 ms in the burst and 23 ms without a log. Commits were 1 ms apart up to 200 workers,
on the assumption that a frame costs 5 us.

A profile of 200 page-server processes on eight cores showed a much higher cost. With 1.4 MB/s of log the cores were
saturated, and most of the time went to sending frames, scheduling, and running tokio with cold caches. On the test
machines, whose tunnels run in user space, a client machine's tunnel took twice the CPU of the client itself.

## Changes

| Change | Result |
|---|---|
| Commits 30 us apart for each worker instead of 5, still at most 5 ms | With 100 servers, a follower sends about 10,000 packets a second. The three replicas use 1.0 core at 14 MB/s. |
| Progress reports 500 us apart instead of 200 | 200 processes without a log: the servers use 2.8 cores instead of 3.4, and the replicas 0.66 instead of 0.86 (one run each). |

The price is commit latency from 34 workers on. A 4 ms interval on 10 machines raised commit p50 from 7.6 to 9.0 ms, and
cut the replicas' CPU from 0.91 to 0.66 cores. On eight shared cores, 200 processes stayed saturated: p99 was 166 ms after
and 266 ms before, and p50 14 ms after and 5 ms before.

The 100-machine runs before and after differ in rate and machine size, so they do not give the change's own gain.

## What remains

The servers' wait counters show the cause of the remaining tail: 2.1% and 1.8% of reads waited for their position, in two
runs of 100 machines. With the log on disk, 0.9% of reads spent over 25 ms in the server; with the log in memory, 0.06%.
So the longest waits are probably disk stalls of one follower. The clients' p99 was no better in the second run, whose
floor was also worse.

Not built:

- **Frames on demand.** A worker with 1,000 reads a second needs nearly every commit anyway, and a request for a frame
  adds a round trip to a read. It would pay only below about 100 reads a second for each worker.

`standby-source.md` has the fix for the slower follower.

A failed attempt: in the first 100-machine run the restart script could not find the binary, so two log replicas and two
page servers stayed down for minutes. Reads went on, 24 failed while both copies of a shard were down, and nothing was
wrong or lost. The emptied server was still loading at the read-back.

## What a frame costs a nearly idle worker

50 processes on 12 cores, with 50 reads a second each, used 1.0 core without a log and 1.7-2.1 with one. The profile is
flat: 28% of the workers' time is going to sleep and waking, 13% tokio, 15% `send` and `recv`, and 5% the store. So the
cost is the wake-up itself, and the saturation above came from having only eight cores. Nothing was changed.

## 1,000 servers of four workers

With 4,000 subscribers, a commit reached them 119 ms after its acknowledgement at 350 MB/s, and 649 ms at 700 (p99).

### Floor

A commit p99 under 10 ms needs a commit about every 3 ms, and an entry is sealed at 1 MiB. A 130-byte record has 140
bytes in a frame, and goes to two workers.

| Node | Sends a second at 350 and 700 MB/s | Bytes at 350 MB/s |
|---|---|---|
| Follower, a connection for each worker | 740,000 and 1,330,000 | 350 MB/s in, 427 out |
| Follower, a connection for each server | 185,000 and 333,000 | The same |
| Leader | 740 and 1,330 entries | 350 MB/s in, 700 out |
| Page server | Receives 370 and 667 | 0.85 MB/s |

A loopback send costs 7 µs on an 8-core VM, since it includes the receiver's TCP input. Replication and one split take
0.6 cores for each 350 MB/s. So a follower needs 5.8 and 10.5 cores with a connection for each worker, and 1.9 and 3.5
with one for each server.

### Choice

- **Multiplexing**, rather than one subscription with the union of the shards. Each worker keeps its own position, shards,
  lineage and hedges, the server does not split again, and a window for each subscription isolates a slow worker. It
  costs three more 68-byte headers for each send.
- **Partitions that each scan the log.** A scan costs about 10 ns a record, and no thread waits for another.
- **Relays were not built** at first; `relays.md` shows the mistake in this reasoning. On one machine they would add sends and a hop to the same cores. On a network they become
  necessary when a follower's link cannot carry 1.2 times the log, which is less than the leader needs anyway.

### Trials

`log_throughput --seconds 4 --batch-records 224 --cores-per-replica 6 --subscribers 4000` on 32-core VMs, one run each
unless there is a range. Cells have commit p99 and acknowledgement to subscriber p99, in ms.

| Variant | 350 MB/s | 700 MB/s | 350 MB/s, a follower killed |
|---|---|---|---|
| Multiplexing, 6 partitions, commits 3 ms apart | 8.7-75, 3.7-111 | 69-1,708, 28-983 | 8.3-10.3, 5.0-6.3 |
| And a runtime for each core of the load; the leader replaces the follower | 8.3-8.5, 3.1-3.5 | 47-48, 12-13 | 8.8, 3.6 |
| That, with partitions at nice 10 | 9.1, 3.1 | 36, 9.4 | 7.9, 3.9 |
| And 2 MiB entries | 10.3, 3.3 | 52, 10 | |
| And 2 network threads instead of 6 | 9.1, 2.6 | 17, 5.0 | 8.5, 3.6 |
| 5 partitions, 2 network threads | 7.0, 3.9 | 11, 4.4 | |
| Staged routing, 2 network threads (the host was contended) | 9.4, 2.3 | 634, 19 | |
| That, with 5 pinned partitions | 7.3, 2.9 | 40, 14 | |
| That, with 6 pinned partitions at nice 10 | 7.2, 2.0 | 107, 7.2 | |

Fewer network threads save the leader a quarter of its CPU, and were kept. Pinning, nice and a yield after every 16
sends gave no resolved gain in 17 smaller runs either, and two of the six pinned ones changed their leader. They were dropped.

With 6 partitions, each sends to only 2 of the load's 12 threads, and with 5 to all of them. That is probably why 5 used
0.7 cores more: on loopback the sender pays for the receiver's wake-up. The load also runs a server's four subscribers on
one thread, so it omits the wake-up from a real server's `log-receiver` thread to its workers.

### The cost of validation and archive checksums

At 350 MB/s, the leader's batch validation cost about 0.02 cores, and the archive's checksums 0.02 on each replica. The
checksums are unchanged: they could be derived from the entries' own only if segments ended at entries. Both were won
back elsewhere. In ns for each record, with the log in the CPU cache, best of eight runs:

| Step | Before | After |
|---|---|---|
| Split and validate (3.3 without validation) | 6.7 | 4.3 |
| Route to 8 of 16 workers | 20.9 | 14.8 |
| Route to 333 of 4,000 workers | 11.4 | 9.9 |

Hashing in a separate pass gave 15.3 and 10.9. Building the entry header in registers made no visible difference.

### The hedge budget

A hard limit would spend the budget on the many 1 ms waits and leave none for a stall. So the delay grows from 1 to 64 ms
over the second half of the budget. In simulated time, a permanent overload is hedged for 19-22% of the time. The effect on a
real network was not measured.

### Result

The final version has 6 partitions and 3 network threads. Its one benchmark was void, since the vCPUs waited for their
host for 2-16% of the time. Commit p99 and delivery p99, in ms:

| Options | Runs |
|---|---|
| 350 MB/s | 465, 43; 13, 5.9; 19, 6.2 |
| 350 MB/s, a follower killed | 193, 1,102; 2,806, 3,296; 14, 6.8 |
| 500 MB/s | 1,151, 24; 901, 21 |
| 700 MB/s | 87, 44; 1,537, 75; 570, 27 |
| 350 MB/s, `--workers-per-server 1` | 196, 157 |

So the quiet trials above are the best evidence, and **they miss the goals**: 2 ms for delivery at 350 MB/s, and both
limits at 700. A follower uses 3.2-3.5 cores at 350 MB/s, and 5.1 of its 6 at 700, where it no longer sends each commit
by itself. Not tried: splitting an entry while it is synced, io_uring for the sends, and more cores.

With 16 workers, the same load generator drove the replicas of 0.1.0 and the new ones at 350 MB/s, on an 8-core VM. These
are medians of seven alternating runs, and of five in a noisier second series. The new replicas have all other changes
since that release too.

| Replicas | Commit p99, ms | Delivery p50 and p99, ms | Leader cores | Follower cores |
|---|---|---|---|---|
| 0.1.0 | 4.67; 5.43 | 0.26, 1.02; 0.25, 2.95 | 0.86; 0.91 | 0.55; 0.60 |
| New | 4.99; 5.38 | 0.22, 1.03; 0.22, 1.27 | 0.91; 0.97 | 0.52; 0.55 |

Queueing the frames for the connections' tasks, as 0.1.0 did, cost a follower 0.07 cores more. A thread for the single
partition, and higher malloc thresholds, gained nothing.

## The rules for subscriptions

Any replica that has recovered serves the saved log from any position, filtered by shard or as whole batches. Frames
have about 60 KiB at most, unless they carry a larger whole batch. An idle subscription gets a frame every 80 ms. A
subscriber that is behind or slow is served apart from the live ones, from memory, the segments or the archive. Those at
nearby positions share each read, and the segments are read up to 4 MiB ahead of them.

A large cluster [shares connections and uses relays](relays.md).

A subscription ends with `unavailable` when its replica has been behind or without a leader for 0.9 s, and with `too_old`
when its position is trimmed and there is no archive.
