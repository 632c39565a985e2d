# Moving shards

## The planner

It is a pure function from the shard map and the servers' state to the next map. A move is three map
versions (load, swap, drop), so a new leader needs no other state. Consistent hashing was not used:
at 1,000 servers a server has about eight copies, and random placement would overload some
severalfold. Counting copies keeps workers within two of each other.

`rereplication_timeout` is only 20 s because a repair is cancelled if the server returns.

## Pacing

Reference run, four servers, one zone of two destroyed at 48 s. One run each. The machines differ,
so the pacer's own gain is not isolated.

| Loader | Machine | Copying | Read p99 by second, while copying | Just before |
|---|---|---|---|---|
| Limited only by its disk backlog | Shared VM | 17 and 30 s | 2.2-9.5 ms | about 1.5 ms |
| Paced by read latency, at most 100 MB/s | Separate VM | 33 s | 1.0-2.1 ms; 5.9 and 4.3 in the first and last second | about 0.8 ms |

The loader runs on the main thread, which `bench` confines to the worker's core. A request that
waits in its socket meanwhile is invisible to the worker's histogram, so feedback alone is not
enough, and the rate also has a ceiling.

On the separate VM the worst seconds were those of the loss itself: 12 ms for a server, 28 ms for a
zone. `bench` deleted the destroyed nodes' gigabytes on the survivors' disk at that moment, and the
slow reads were waiting for the disk. It now deletes them after the run.

| Run | Burst p99 | Second of the loss | Seconds over 4 ms |
|---|---|---|---|
| Server, files deleted, separate VM | 1.29 ms | 12.4 ms | 2 |
| Server, files kept, shared VM | 1.71 ms | 2.4 ms | 4, two before the loss |
| Zone, files deleted, separate VM | 1.44 ms | 28.4 ms | 4 |
| Zone, files kept, shared VM | 1.47 ms | 2.4 ms | 3, two before the loss |

## The spike at the start of re-replication

All four runs above had 3.8 to 5.9 ms in that second. The map's JSON listed the copies of each of
4,096 shards. Every page server parsed it on its worker's core, each of the 48 clients parsed it, and
each replica did so three times. It now lists each distinct copy set once, and readers of a log
entry's batches skip it.

| Run, on a separate 32-core VM | Second of the loss | Two seconds later | First second of copying | Seconds over 4 ms |
|---|---|---|---|---|
| Server | 0.8 ms | 0.7 ms | 1.1 ms | 0 |
| Zone, directly after that run | 1.1 ms | 0.9 ms | 1.6 ms | 13, none in the 67 s after the loss |
| Zone | 1.5 ms | 1.0 ms | 2.1 ms | 1 (5.8 ms), between the loss and the copying |

The old encoding was not run beside these, and the store and the loader changed too, so the
encoding's own gain is not isolated. The 5 ms that two earlier runs had two seconds after the loss did
not recur. A guess: Linux reports a killed process's memory to the hypervisor after 2 s.

In the second row, the slow reads waited for the disk on all four servers. The second run on another such
VM also began with 24 slow seconds. The suspect is the deletion of the previous run's 30 GB.

## A move that blocked repair

A replaced copy is dropped only once a serving copy answers. In one test on a stalled disk, both serving copies failed within the 3 s before
that drop. The move never ended, and a moving shard is not repaired, so the shards stayed unavailable. Now the replaced copy serves again
if it is loaded, and is dropped if it has failed too and there is an archive. Without an archive, such a shard still delays other drops until
one of its copies returns.

## Lost servers and zones

A server that is silent for `rereplication_timeout` (20 s) has its shards copied to other servers:
from the surviving copy, or from the archive if there is none. If it returns first, the copying is
cancelled. If only one zone is left, both copies go there until another zone returns. `status`
shows the progress:

```text
shards: 4096 with a single copy, 4096 moving, redundant in about 26s
```

| Situation | What to do |
|---|---|
| A server or zone is lost for good | Add replacements, then `drain` and `remove` the lost ids. |
| A server's disk is replaced | Start it with the same id on the empty disk. |
| A server moves, or two have exchanged addresses | Correct `address` in `cluster.toml`, and run `servers add` for them. |
| `status` shows `unreachable_address`, or `drain` fails with "does not answer at" | The same, or let the log replicas connect to that address. |
| More than half of the servers are silent | Nothing moves, because the rest would run out of disk. Bring them back, or `drain` them. |
| Fewer servers answer than `copies` | Shards keep a single copy until you add a server. |

The planner does not look at free disk space: size the servers so that the data fits with one zone
down.

## The balance

Stripes of 32 pages hash to `shard_count` shards. The shard map, which the log service replicates,
gives each shard `copies` workers on different servers, in different zones where there are enough.
Within that rule, every worker holds about the same number of shards, and of first copies, which reads
prefer. Servers and clients fetch only the changes of the map.
