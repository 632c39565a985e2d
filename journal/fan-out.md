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
