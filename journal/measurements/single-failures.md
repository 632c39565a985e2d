# Reads during single failures

The target is no failed read, and no second with a p99 of 8 ms, at 70% of the highest load that holds. The full rate is at the edge of
holding, so these are full-rate runs with `--scale 0.7 --time-scale 0.04 --data-scale 0.0035 --faults faults/single-failures.toml`.
One run each, on a 32-core VM. No read failed, and all 14.5 million pages were right.

| Worst second's p99, ms | Steal | Crash | Pause | Slow disk | Log replicas | Whole run | Pushback | Commit p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 0.47% | 6.0 | 9.7 | 26.9 | 0.9 | 26.9 | 0.8 s | 134 ms |
| Paced release | 1.8%, void | 5.8 | 1.6 | 5.1 | 5.0 | 13.2 | 1.5 s | 219 ms |

The two slowest seconds of the first run had pushback. The scaled lag bound is 1.5 s of log, so a failed copy stops writers before it
leaves the in-sync set, and their appends were then admitted at once. An election's backlog was paced already, and caused no slow
second. The leader now admits at most 1.5 times the earlier rate for a second after such a copy leaves. Writers pay for it.

The 13.2 ms came two seconds after the crashed server had recovered, with a host stall of 9 ms. So no valid run has met the target.

On an 8-core VM, with 4 x 1 cores at scale 0.07, no read failed in 11 runs. Steal was 10-13% in the first two. The rest ran beside
idle-priority loops that keep the virtual CPUs from halting, and had under 1%. Their bursts' worst seconds were 6.6 to 74 ms.

Unexplained there: seconds of 29 and 40 ms just after a slow disk ended, and one each of 33 ms at a crash and 47 ms after the faults.
One of the three runs with the paced release had 20 slow seconds from the slow disk on, and its load generator was 9 ms late at p99.

## The second in which the log leader is killed

It had a read p99 of 6 to 16 ms, while a paused leader cost 2 to 3. The report's stalls of each load thread named the cause: 3 to 13 ms without any wait in the run queue, and a p99 inside the servers of 0.3 ms.
A thread's twelve clients all connect to the new leader at once, and their TLS handshakes ran back to back, ahead of every read. The same happened when the killed replica returned.

| Option | Verdict |
|---|---|
| Handshakes on tokio's blocking threads | Not built. They inherit the caller's pinning, and a thousand connections would start hundreds of threads. |
| A lock that admits one handshake for each turn of the runtime | Not built. A runtime that is no longer polled would hold it for the others of its thread. |
| **After each step, a thread runs its other tasks for half as long** | Chosen, on the connecting side. It has no state but one time for each thread. |

`month-end.toml` with a burst of 30 s, at `--scale 0.12 --data-scale 0.0004 --page-servers 4 --no-archive --tls`, in memory on 12 reserved CPUs. Each run has three kills and one pause of the leader, and the builds alternated.

| | Worst second's read p99, ms | Write outage of a kill, s |
|---|---|---|
| Before | 13.4 (an earlier run); 7.1; 9.8 | 0.03 to 0.06 |
| After | 2.4; 6.7 | 0.03 to 0.05 |

The 6.7 ms is one return of the replica, in which each load thread also had about 980 page faults. Every other second of those two runs was under 2.5 ms.

Those faults are very likely the harness's own: `bench` starts a node with `pre_exec`, so it forks, which stops its load threads while the page tables are copied and then makes every page they write fault.
They occur at each restart, and not when a paused node resumes. `posix_spawn` would avoid it, but cannot set the signal that ends a node with its parent. That was not built.

## `peak.toml` at 70% of the full rate

The full-rate run's options with `--scale 0.7 --faults faults/peak.toml`, on a 32-core Zen 3 VM that ran nothing else, with the paced handshakes. One run, **void at 5.3% steal**. Every answer was right.
No read failed, and all the log was saved without pushback. The burst's read p99 was 7.1 ms.

| Fault | Write outage, s | Recovery, s | Seconds with a read p99 over 8 ms |
|---|--:|--:|---|
| Kill a page server | 0.01 | 2.9 | 13 ms at its restart |
| Pause the leader | 0.19 | 0.13 | None |
| Pause a follower; a page server | 0.01; 0 | 0.11; 0.62 | None |
| Slow a disk | 0.02 | 3.7 | 11 ms, 2 s after its end |
| Kill the leader | 0.05 | 0.30 | None at the kill; 24 and 13 ms at its restart |
| No fault | | | 9, 11, 20 and 11 ms, in seconds 24 to 28 |

So the goal of 8 ms is missed in 8 seconds, by up to three times. Three follow a fork of the harness, and four had no fault at all.

The steady run with `faults/kill-after-steady-burst.toml`, on four servers of three cores there: the killed server was in sync and serving 1.2 s after its restart, and no read failed.
It was void at 1.2% steal, and had 1.4 s of pushback. One run.
