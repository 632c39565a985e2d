# Repair on spare capacity

## Problem

Re-replication gave the survivors of a burst more shards than they could replay, and copying took the CPU of sources
whose reads were still fast. A loading shard also held back its worker's applied position.

## Options

| Question | Option | Result |
|---|---|---|
| Who defers | The planner, from reported load | Rejected without a run: each step would be a map version, which every client fetches. |
| | The target, before each batch | Chosen. The planner only redirects deferred repairs to a less loaded server. |
| By what | The busy fraction alone | Rejected: single reads fill a core far below its capacity, and go on after the burst. |
| | The busy fraction, if the log takes 15% of the core | Chosen. |
| Applied position | A second age queue for loading shards | Rejected: it needs a shard lookup for each indexed record. |
| | Ignore the pages that replay has found blocked | Chosen. They are replayed before the shard becomes ready. The horizon is now held only for requests in flight. |

## Measurements

`month-end.toml` with `record_cost = "5us"` and phases of 5, 60 and 25 s, at `--scale 0.085 --data-scale 0.0005`, on four servers
of one core, in memory, with TLS, on an 8-core VM. Scale 0.1, the highest tried, had no pushback and kept the servers 93%
busy. The bound is 1.8 s of burst. New servers shared four cores with the log and the clients. Every run is listed, and every
run is void, with 1 to 5% steal.

| Event at 15-20 s | Saved before | Pushback before, s | First version | Final | Burst read p99, final | Two copies, final |
|---|---|---|---|---|---|---|
| None | 100% | 0 | | | 5.3 ms before | |
| Lose a server | 94% | 28.5 | 0.1 | 9.7 | 4.7 ms | 12 s after the burst |
| Wipe one | | | 4.9 | 2.2 | 8.1 ms | 14 s after |
| Drain beside a spare | | | 1.0 | 0 | 4.4 ms | Throughout; the move ends 10 s after |
| Double the servers | 94% | 18.0 | 4.3, 5.1 | 0.0 | 4.1 ms | Throughout; 14 s after |

All later runs saved the whole log. The 9.7 s came while the repair was deferred: three servers are 93% busy
without it. A dead server also limits writers for the 250 ms until it counts as silent, which so small a bound cannot absorb.

At scale 0.04 with a bound of 0.9 s, which is shorter than a batch's 1.5 s, a lost server's shards were copied at once, in 7 s,
with no pushback during the copy.

Wrong guess: that the remaining pushback of a doubling came from copying. The map's delta cost each of the 48 clients about 50 ms of CPU,
which stalled the load generator for 0.7 s. Replicas now send the whole map when it is shorter.

## Not solved

- A wiped server under light load copied 3 GB in 16.7 s, which is 7% of the disk's 2.6 GB/s. Both ends shared that disk, and
  the servers' read p99 was at the pacer's target of 2 ms.
- While a burst is being absorbed, little replay runs, so a worker overestimates what it can take.
- A target's shards serve only once it has loaded all of them, so a partial repair adds no redundancy.

## The resulting policy

Repair and moves do not take what a burst needs, except for a repair [in an overload](recovery-in-overload.md). A loading shard is outside its worker's apply lag until it has caught up.

| Condition | Effect |
|---|---|
| New shards would fill a serving worker's core past 80%, or its replay misses its pace on a busy core or disk | They wait, and `status` shows `repair_deferred`. The archive or the untrimmed log keeps the data safe. A server that you add takes them over. Nothing waits while any shard is unavailable. |
| In a burst, either end of a copy is 85% busy or misses its pace of replay | The copy slows, down to 2 MB/s for each worker, with the same status. |
| Otherwise, either end is that busy or more of its reads take over 2 ms than before | It slows to 16 MB/s. |
| Neither | Up to 100 MB/s to a worker that serves reads, and 2 GB/s to one that does not. |

## A rebuild in a long burst

On [22 machines](../../measurements/where-the-time-goes-on-many-machines.md), a rebuild in a rated burst took 636 s against a limit of 9, on servers that were a quarter busy. The status samples show three causes.

| Cause | Evidence | Change |
|---|---|---|
| A lag above 0.875 of the bound counted as saturation, which leaves 2 MB/s. But the pace of replay has no margin above 0.85, so in a long burst the lag drifts towards the due lag of 0.9. | The median lag went from 0.82 to 0.88, and 7 to 13 of 15 servers reported a slow copy. | A copy yields when replay misses its pace, or above 0.91. The pace regains a margin of 8% between 0.855 and 0.88. |
| A read p99 above 2 ms held the rate at 16 MB/s, but those machines never reach 2 ms. | The nearly idle cluster's p99 was 35 ms. | A copy yields when the late fraction exceeds 1% plus twice that before the copy. |
| A disk that had a request for 80% of the time deferred new shards. | Four or five servers at first. | It defers them only while replay also misses its pace. |

The reproduction has four one-core servers with 2 ms added to every disk operation, 1.8 GB of pages in memory, 7 MB/s and 5,000 reads a second, and one server destroyed. Each survivor copies 300 MB.
It took 22 s before and 4 s after, against 3 s at the cap of 100 MB/s. Neither run had pushback, and the burst's read p99 was 3.9 and 3.6 ms. That is one pair, on six reserved CPUs, and the changes were not measured apart.

Not built: keeping the lag at 0.7 on idle servers, as slack for a disk that stalls. It would cost about 7% more images, and its gate on late reads would close on just those disks.
