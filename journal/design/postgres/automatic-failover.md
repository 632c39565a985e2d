# Automatic failover

**Problem.** Storage outlasted a dead machine, but the database stopped until a person promoted a read node. Restarting the old primary's command fenced its
successor, nothing listed the nodes, and a promoted node began with an empty cache. A fence also had no condition, so a delayed request could fence any later primary.

## Who decides

| Option | Result |
|---|---|
| An outside coordinator, as Patroni has | Not built. The log already has a leader, a fence and every commit. |
| Each node polls the primary's idle time, waits by its priority, and fences | Not built. A deposed leader's idle time can be arbitrarily wrong, nodes cannot compare their lag, and a backoff after crashes needs shared state. |
| The nodes' table as replicated state | Not built. 48 nodes would write 480 entries a second, and a successor leader would still have to measure silence anew. |
| The leader nominates from reports in memory, and checks the nomination again at the fence | Chosen. Losing the table delays a takeover, and cannot cause one. |

## Design

- **The fence names the session that it replaces.** Every exclusive open does so, and one that must always succeed repeats with the current session. A nominee's
  fence also needs its nomination to hold at that leader, at that moment. So a deposed leader's nomination, or a primary that has returned, fences nothing.
- **Silence is measured on a clock that advances by at most 200 ms a tick and starts with the term.** A pause of the leader, or time without one, is nobody's silence.
  A long silence [passes to the next leader](#silence-across-leaders).
- **A sign of life** is an append, or a report that PostgreSQL answers. Renewals count only for a holder that sends no reports, such as a stream.
- **A hang** is a postmaster that answers no `SSLRequest`, or neither a heartbeat nor a flush in progress. The heartbeat alone would be wrong, because it flushes WAL and
  so waits under pushback. A startup packet would log an error each second for lack of a role.
- **Nominees accumulate**, one more every 5 s, and the first fence wins. Replacing a slow nominee would never end if every start takes longer than that.
- **Only a crash of PostgreSQL backs off**, and from the second on the same node is preferred. Counting every short-lived primary would delay the failover of a
  machine that dies soon after another, which no query has caused.
- **A primary that is cut off closes its sessions, but keeps running.** It cannot tell a partition from an outage of the log. Exiting would turn each outage into a failover
  and discard unlogged tables, and doing nothing leaves its clients in a commit that cannot be cancelled. So a signal makes each backend shut its socket down, and new
  connections get `57P03`, at which libpq tries the next host. The deadline is a file's time, so connections are refused under a paused agent too.
- **After a clean shutdown with unlogged relations**, the nominee starts anew instead of being promoted, since only a start restores them.
- **A switchover is a nomination without the silence.** Shutting the old primary down first would keep unlogged tables, but needs a checkpoint and the archive.

## The cache

A promotion emptied the cache, although replay keeps it exact. It no longer does. That alone is not enough: a read node has cached only what its own queries read, and replay
removes what the primary changes. So the primary lists its buffers and its cache as extents with bit masks, the leader holds the list, and the successor fetches it through
the read-ahead path: continuously at up to 10,000 pages a second, and once more without a limit after its promotion. Loading the pages into shared buffers would let replay
keep them current, but a background worker holds no relation lock there, and replay would slow down.

## What the simulator and the first runs found

- A hung primary whose read nodes all have priority 0 stayed hung for ever (seed 167). A node now restarts PostgreSQL after 30 s.
- The simulator detects a fence without a condition, and a clock that counts leaderless time, as planted bugs.
- With one log replica paused, a node that had just started served no page for 3 s, because each of its page threads waited 1 s for that replica in turn. A switchover to it took 2.1-3.1 s.
  Each new subscription also chose that replica with a chance of a third, and then waited 2 s. Together they probably explain the takeovers of up to 17 s in
  [an earlier test](../../reviews/postgres-metadata-test.md). The threads now connect at once, and a subscription asks a second replica after 250 ms. The two were not measured separately.
- Two slow pauses, of 5.1 and 6.2 s, were the harness: its driver held Python's lock while it connected.

## Measurements

All are of a test build on one 32-core machine with a load average of 50-105 from other work, with three log replicas, two page servers and directories in memory.
A mock S3 service delayed or withheld its replies. Each node reached the log through its own proxy, whose pause was the partition.

**Seconds from the last commit on the old primary to the first on the new one.** Three clients with libpq's multi-host string recorded them beside pgbench at 200 tps.
They used `connect_timeout=1` and gave up a statement after 1 s. No acknowledged commit was missing, and none had an LSN before an earlier acknowledged one.

| Nodes | Archive | Kill | Pause | Partition | Switchover |
|---|---|---|---|---|---|
| 3 | No delay | 3.71, 3.71 | 4.25, 6.19\* | 3.56, 3.64 | 0.40, 0.48 |
| 3 | 150 ms a request | 3.84, 3.93 | 4.20-4.22 | Not run | 0.35-0.45 |
| 3 | Silent | 3.41, 3.63 | 4.19, 5.10\* | 3.36, 3.48 | 0.27, 0.37 |
| 3 | No delay, one log replica paused | 3.37, 3.42 | 4.17-4.29 | Not run | 0.30-0.51 |
| 48 | No delay | 3.78 | 4.03 | 3.60 | 0.52 |
| 48 | 150 ms a request | 3.94 | 5.00 | 4.10 | 0.54 |
| 48 | Silent | 3.56 | 4.96 | 3.50 | 0.34 |
| 3, through the shipped HAProxy configuration | A directory | 3.51 | 3.65 | 3.63 | 1.17 |

\* With the harness's lock, above. The goals were 5 s, and 1 s for a switchover. The floor is the timeout of 3 s, and the rest is a report, a promotion of about 0.4 s and a
reconnection. After a pause, each attempt of a client also spends its `connect_timeout` on the frozen node, which makes 5.2 s with the 2 s that libpq 15 has as its minimum. With 48 nodes two pauses were at the limit.
HAProxy's switchover misses the goal, because it checks a healthy server only each second.

**The new primary's rate**, as a share of the old one's last 10 s. pgbench had 8 clients on 315 MB with 32 MB of shared buffers, and the primary was killed at 0.

| Workload | Old tps | Second ending at 4.5 s | Mean of 5.5-9.5 s |
|---|---|---|---|
| Select-only, three runs | 45,000; 23,600; 24,300 | 76%; 108%; 101% | 76%; 106%; 85% |
| The same, with a successor that starts just before the kill | 35,000 | 9% | 20% |
| Simple updates | 1,000 | 73% | 107% |
| The default script on 630 MB with 64 MB, on a disk | 450 | 84% | 130% |

The goal was 90% within 10 s. The first run reached only 89%. The old primary's own seconds varied by 15-50% around their mean, so these runs show the gain over a cold
successor, but not the last tenth. The kept cache was not measured without the list.

**Shortened runs.**

| Goal | Run | Result |
|---|---|---|
| 500 failovers under faults | 48, with `--failover-after 1s`: kills, pauses of the agent or of PostgreSQL, partitions, SIGTERM and switchovers, with a killed or paused log replica and a slow or silent archive | No commit was lost or out of order, and a logical slot skipped none. The longest took 3.3 s. A third run ended early, when its harness did not restart a log replica. |
| No false failover in 30 minutes | 165 s of 64 clients, a write cap of 10 kB/s in every other period, and 23 kills of the log's leader | None |
| Ten minutes of a silent archive | 5 minutes: 496 rounds of `CREATE TABLE`, two checkpoints, `DROP TABLE` and logical decoding | Median 0.10 s, longest 0.49 s |

## The figures of 0.3.0

The method is that above, with optimized builds, and moto behind a proxy as the archive. The load average was 45-190.

**Seconds from the last commit on the old primary to the first on the new one.** Each cell has three runs with 3 nodes (df4b5b8b), and two with 48 (5a5f6a57), on shared CPUs.
The preferred nodes were the first, the middle and the last in the host list. All 62,016 acknowledged commits were present, and pgbench's balances were right.

| Nodes | Archive | Kill | Pause | Partition from the log | Switchover | Stopped postmaster\* |
|---|---|---|---|---|---|---|
| 3 | No delay | 3.32-3.42 | 4.14 | 3.22-3.51 | 0.13-0.24 | 3.64-3.76 |
| 3 | 150 ms a request | 3.87-3.90 | 4.13-4.14 | 3.72-3.87 | 0.29-0.39 | 3.54-4.19 |
| 3 | Silent | 3.53-3.67 | 4.12-4.15 | 3.33-3.38 | 0.13-0.21 | 3.55-4.04 |
| 48 | No delay | 3.54-3.84 | 3.35-3.49 | 3.38-3.51 | 0.22-0.27 | Not run |
| 48 | 150 ms a request | 3.61-3.79 | 3.32-4.47 | 3.75-3.92 | 0.32-0.50 | Not run |
| 48 | Silent | 3.35-3.39 | 3.31-4.47 | 3.36-3.43 | 0.26-0.32 | Not run |

\* From the signal, since its sessions keep committing.

All 69 meet the goals. So did 60 runs of 1770c04f on reserved CPUs, whose longest were 4.47 s and 0.47 s.

**The new primary's rate** on 600 MB with 60 MB of shared buffers and the default cache, as a share of the old one's last 10 s. pgbench had 8 clients. The cluster
and each node with its clients had 4 reserved CPUs, and files were in memory. Times are from the kill, and commits resumed at about 3.4 s. Semicolons separate df4b5b8b and 5a5f6a57.

| Workload | Old tps | Second ending at 5.4 s | Mean of the last 3 s before 10 s | Mean after 11 s |
|---|---|---|---|---|
| The default script | 7,024-7,616 | 1.21, 1.05; 1.10, 1.02 | 1.22, 1.08; 1.14, 1.04 | 1.26, 1.19; 1.25, 1.04 |
| The same, in the first run after the import | 2,980; 3,177 | 2.74; 2.55 | 2.79; 2.65 | 2.77; 2.53 |
| Select-only | 72,000-114,000 | 0.92, 1.23, 1.06; 0.95, 1.02, 0.74 | **0.77**, 1.28, 1.25; 1.32, 1.35, 0.97 | 0.79, 1.23, 0.85; 0.88, 1.26, 0.68 |
| The same, with a successor that restarts 1 s before the kill | 75,000, 112,000 | 0.91, 0.71 | 1.30, 0.95 | 1.50, 0.68 |

- 13 of 14 runs had 90% within 10 s. The other had 92% in its second second, and then stayed at 75-81%. Warm nodes vary as much on this machine, so it was not warming up.
- An earlier series of 1770c04f had everything on the same 6 CPUs: 2.28, 0.72 and 1.36, and select-only 1.02, 0.89 and 0.93.
- The restarted successor had reached 20% before [misses fetched whole extents](postgres-page-cache.md#cold-random-reads). The two were not run in turn.
- The first run after the import is no gain of ours. A profile of such a primary shows sequential scans over dead rows, which its successor's profile lacks.
- Not measured: a database larger than the cache, of which the successor holds only three quarters.

**No false failover** in 1,833 s of ce4f78fb. The primary had 2 shared CPUs with 64 writing and 4 reading clients. The log's leader was killed 112 times, 71 of them during pushback.
`max_apply_lag` was 2 MB, and replay was capped at 1% of a core in every other half minute. 1,124 of 1,626 samples of `status` showed pushback. No session was closed,
no commit of about 60,000 was lost, and the longest gap between commits was 1.58 s.

## Silence across leaders

A leader that changed at least every 3 s prevented every failover.

| Option | Result |
|---|---|
| Candidates repeat the last silence that a leader told them | Rejected. A candidate that was cut off would repeat a silence that has long ended. |
| **The leader replicates a silence of 1.2 s or more, in steps of 250 ms, while a successor waits** | Chosen. A healthy primary causes no entry. |

The entry that ends a silence can be lost with its leader. So a new leader always waits 1.2 s itself, in which every running node reports. Terms that are shorter still prevent a failover, and each
change forgets the count of crashes.

## A primary without page servers

Each candidate asks four random page servers for their view of the log every 250 ms, and reports its silence and the uptime before it. A candidate may replace the primary once it has had answers for
`--failover-after` during the primary's silence.

| Option | Result |
|---|---|
| The primary reports failed reads as a hang | Rejected. An outage of the page servers would pass the role from node to node, and an idle primary would notice nothing. |
| Each node reads a page of a rotating shard | Rejected. With one shard down, the nodes would find it at different times, and the first would be replaced. |
| A flag instead of the two durations | Rejected. The nodes notice the start and the end of a general outage up to a second apart. |

A primary that reaches only some page servers, or not its clients, is therefore not replaced.

## A stopped postmaster

Its sessions still commit, and commits are signs of life. So only the agent's restart after a hang of 30 s replaced it.

| Option | Result |
|---|---|
| Commits do not count while probes get no answer | Rejected. A saturated postmaster can take seconds to fork, and a failover would move that load to the next node. |
| **The agent ends the run if the kernel shows the postmaster as stopped for `--failover-after`, and a successor exists** | Chosen. No load produces that state. A postmaster that hangs in another way still takes 30 s. |

## A takeover that hangs after its fence

Its reports counted as signs of life for ever. They now count for 60 s after its position last changed. The restore of large unlogged tables shows no progress, and would take every node that long,
so the timeout doubles with each consecutive takeover that has not opened.

## A promotion and the settings of its predecessor

A standby cannot replay a primary with higher capacity settings, and a primary logs them only at the end of its start. A fence that was delayed could so replace a primary that the node could not follow.

| Option | Result |
|---|---|
| The node lowers the settings in WAL that arrives after its check | Built first, and removed. The node still exited if the primary used its capacity. A model's review of the repeated attempt found that the lowered values also passed that attempt's check, so the node could still fence and then exit. |
| The session's record holds the settings, and the leader compares them | Rejected. A primary that dies before it logs them would block every node with lower ones, and nothing would make those restart. |
| **While the predecessor may be starting, the fence names the log's end** | Chosen. Any later WAL refuses the fence, and the checks are repeated. A predecessor that reports itself as the primary has logged its settings. |

A pending promotion no longer ends PostgreSQL's pause at higher settings, which made it exit. It is refused with the setting's name, and both nodes keep running.
