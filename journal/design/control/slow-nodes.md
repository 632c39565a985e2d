# Slow and half-connected nodes

## Problem

A dead node cost writers nothing, but a slow one stopped them. A worker that kept reporting stayed in
the in-sync set, and a leader stayed while one follower answered.

## Copies

| Option | Result |
|---|---|
| Exclude the copy that throttles while the others have headroom | Rejected without a run. In a general overload the slowest copy sets the rate, so the others also regain their headroom. |
| Compare device latency and disk usage | Chosen. It does not cover a slow CPU. |

Wrong guesses:

- "Throttling" first meant a limit in its last 10%. A 1 MiB batch under an 8 MiB bound waits before
  that, so the test with real processes hung. The waiting append now counts.
- An idle disk first kept its last latency. That was not the cause of the hang, but stopped writers
  would have preserved a healthy copy's peak, so it now halves in each idle window.

A rate-limited disk is fast until it reaches its limit. A general overload of such disks can therefore
exclude a copy once, for under a second in simulated time, before the others show it.

## Leader

The round trip of replication cannot identify a slow link, because it includes up to 16 MiB of queued
entries. Followers measure it on their own connections instead, and compare the leader with each
other. The observations travel as JSON calls, so the replication format is unchanged.

The first rule used only the lowest round trip of 0.5 s, so that a busy machine causes no handover. It
missed packet loss and most jitter.

| Fault | Option | Result |
|---|---|---|
| Jitter | The median of 1.5 s | Chosen. It first caused a handover just after a CPU shortage had ended, so the leader must now have had its ticks for the whole window. |
| Loss | Count slow probes | Rejected without a run: 5% loss delays one probe a second, as a stall of the process does. |
| Loss | The kernel's retransmissions, less reported duplicates | Chosen. The followers' links to each other carry too little to compare with, so loss on every link causes handovers, which back off. |
| Bandwidth cap | The ordinary transfer | It never ends, because the successor never gets the whole log. The leader now resigns, and followers learn that from their probes. |
| Pause | A timeout of 170 ms throughout | Rejected without a run: loaded machines stall that long. It applies only after 2 s without a gap of 50 ms. The outage fell from about 0.5 to 0.17 s. |
| A lone writer's link | Let the only writer move the leader | Rejected: one client must not. A follower forwards its connection instead. |

One handover in six lost its election and stopped writes for 0.54 s: group commit sealed an entry
after the successor was notified. A graceful stop had the same race. The entry is now sealed first.

## A leader whose host withholds its CPU

On [40 page server machines](../../measurements/where-the-time-goes-on-many-machines.md), one log machine got a quarter of the CPU time that it asked
for, over five minutes. While it led, the log ran at 43 MB/s and a follower was 89% idle. With that follower as the leader, the same machines saved 129.

| Signal | Verdict |
|---|---|
| Missed ticks, or time in the run queue | Rejected. An overload causes them on any leader. |
| Steal as a share of all time | Rejected. A follower has less work, and so less steal. |
| Steal as a share of the time that the machine asks for | Chosen. That machine had 74% as the leader and 73% as a follower. |

The first window was 5 s. Among equally noisy machines it moved the leader back and forth, and once to a machine with a slower link. So we replayed the rule
on 93 minutes of samples from six log machines. A trigger counts as right if the other machine was still 1.5 times better in the next minute.

| Window | Triggers | Right |
|---|--:|--:|
| 5 s | 586 | 62% |
| 15 s | 165 | 65% |
| **60 s** | 30 | 80% |

**The gain has not been measured:** when the rule was ready, the slow machine had recovered. Only the 5 s window has moved a leader on real machines.

## Elections on slow disks

One restart of every node had stopped writes for 8.2 s: the first leader lost its followers. Three replicas in simulated
time reproduce that symptom with slow syncs. The original run's logs are gone, so the cause is inferred.

| Sync | First commit before, worst of 8 seeds | After, worst of 4 |
|---|---|---|
| 100 ms | 0.70 s | 0.58 s |
| 300 ms | 2.5 s | 1.6 s |
| 600 ms | None in 60 s | 4.9 s, with a split vote; otherwise 3.1 s |

A replica sent nothing while it saved the proof of its disk, as if that were a vote. A candidate's timeout also included its
own sync. Now only a term or a vote holds messages back, and timeouts grow with the measured sync.

## Measurements

`bench month-end.toml --faults gray.toml --scale 0.002 --time-scale 0.1 --tls`, in memory, on 32 cores
at a load average of 60 to 115. One run before and three after. The first of those is a debug build,
and only the third has the fix for the lost election. Saved log is relative to the burst's mean rate.

| Fault | Outage before, s | After | Saved before | After | Failed reads before | After |
|---|---|---|---|---|---|---|
| Leader cut from clients, 10 s | 10.01 | 0.37 / 0.37 / 0.34 | 0% | 98% | 1,107 | 0 |
| Leader's link 50 ms slower | 0.09 | 0.10 / 0.10 / 0.10 | 100% | 102% | 0 | 0 |
| Leader cut from page servers | 0.48 | 0.05 / 0.54 / 0.01 | 28% | 100% | 0 | 0 |
| Page server's disk 500 ms slower | 0.01 | 0.01 / 0.02 / 0.01 | 61% | 101% | 0 | 0 |

With the slow link, the median second's commit p99 fell from 155 ms to 63 / 9.5 / 7.5 ms.

The failed reads were correct `too_old` refusals. The load generator reads at the position that it knew
5 s ago, and sets `history` only a few seconds longer. It learned no position for 10 s, while the
horizon passed its last one. A lone client that is cut off still gets them: 27 in a 4 s partition.

Two general overloads without faults, on the disk (`--scale 0.1`) and in memory (`--scale 0.3`), each had
36 s of pushback and no election, and `status` named no excluded copy in polls about 0.4 s apart.

## Separate machines

Three log replicas, three page servers and one client machine of 2 or 3 cores, with TLS, at 3.5 MB/s and 2,500 reads a second.
Commit and read p99 were about 7 and 8 ms at 4% steal. The runs with faults had 12 to 15%, and up to 80 ms without any fault,
so they are void for latency. No read failed, and the five elections were those of the five faults on the leader. A follower's
case is the former leader with its fault still on. The page server's faults followed each other without a gap.

| Fault | Leader replaced after | Worst commit p99 until then | Then named as a follower | Page server named |
|---|---|---|---|---|
| 5% loss | 1.4 s | 146 ms | At 2.7 s, with gaps | After 6.1 s |
| 20% loss | 0.6 s | 211 ms | At 1.1 s, with gaps | Throughout |
| 50 ms jitter | 1.3 s | 332 ms | At 1.3 s | After 1.5 s |
| 20 Mbit/s; 10 for the page server | 1.8 s | Appends timed out for 2 s | At 1.8 s, with gaps | Throughout |
| 20 IOPS | 1.5 s | 28 ms | At 3.2 s | After 1.2 s |

Afterwards the page server's threshold was lowered, and a follower stays named for 3 s. That was not measured again.

## Faults at 70% of the full rate

| Run | Steal | Burst read p99 | Worst second: paused leader | Slow page server disk |
|---|---|---|---|---|
| Before a new leader paced its backlog | 2.4% | 2.4 ms | 31 ms | 44 ms |
| After, with other changes to hedging and replay | 0.2% | 1.1 ms | 1 ms | 30 ms |

Only the slow disk's first second is still over 8 ms. Writers are throttled for about 0.3 s until that copy is excluded, and their
backlog is then admitted at once. Restarting the new leader's pacing at an exclusion is the likely cure. It was not tried.

## The thresholds for a leader change

A leader hands over to a follower, and logs the cause, when:

| Cause | Condition |
|---|---|
| `WriterPartition` | No writer reaches it for 0.3 s, and at least two writing clients reach a follower. |
| `PageServerPartition` | Most page servers are silent, and one of them reaches a follower. |
| `SlowLink` | Most of its links lose 2% of their packets, or take at least 20 ms and 8 times the round trip between the followers. It resigns if the handover takes over 0.45 s. |
| `SlowDisk` | For 1 s, its disk trails the commits by 40 ms. |
| `SlowCpu` | Over 60 s, its hypervisor grants under half the share of requested CPU time that a follower's does. The last ten minutes had fewer than four leader changes. |

One client never moves the leader: after about 0.6 s its writers go through a follower, until the direct link works again.
`status` names a follower with such a link or disk (`slow_follower`).

A silent leader is replaced after 0.17 s if its entries had arrived without a gap of 50 ms for 2 s, and otherwise after 0.45 to 0.6 s.
A leader that is short of CPU for any other reason stays. Each leader change in the last ten minutes doubles the wait for the next, from 0.5 to 64 s.

## Gray faults and false alarms, on an 8-core VM

| Run, without an archive | Steal | Result |
|---|---|---|
| `gray.toml` on the reference run | 7.1% | All saved, no failed read, longest outage 0.33 s. 4.3 s of pushback after the slow disk healed, cause unknown. |
| The same, on later code | 2.4% | All saved, no failed read, 0.33 s, no pushback. From 2 s into a fault, 8 of 72 seconds had a commit p99 of 10 to 57 ms. |
| 30 minutes of `repeated-bursts.toml --scale 0.03` | 6.2% | No election and no `slow_copy`. 87 s of pushback, not traced. |
| `overload.toml`, with 46 s of pushback | 4.7% | No election and no `slow_copy`. |

## A copy that sleeps while it falls behind

On many machines, one server that was under half busy set every writer's rate. A worker whose disk is slow, or whose host delays its wake-ups, waits for completions: the background
window then shrinks to three or four requests, and that wait counts as idle time. The rule also could hardly hold among many servers. Every one of 15 peers had to be under 40% busy, and
outside its throttled range, which in a long burst some never were.

| Option | Verdict |
|---|---|
| Report steal, as the log replicas do | Rejected. It needs a new field, and covers neither a slow disk nor another process on the core. |
| Exclude any copy that throttles alone, and see whether the others keep up | Rejected. At the full bound the answer takes minutes, in which a general overload has single copies. |
| **Report utilization in the existing field** | Chosen. It is the higher of the core's and the disk's busy fraction, without the replay that a longer lag would avoid, and 1 while replay misses its pace. |
| A larger window when its latency is not its own queue | Not built. Workers that share a device would each take the others' queue for the device's latency. |

A copy at 85% is excluded if each of its shards has a copy under 75% while writers are not slowed, since that copy then shows that it takes the offered log. Once writers are slowed, the limit is 50%.
A peer may be 30% into its throttled range. A disk with a quota looks idle up to that quota, so it can cause one exclusion in a general overload. The leader then remembers the log rate without that copy, and
for 60 s excludes it again only below 70% of that rate. The first version of that hold never acted, and its test passed without it: the copy began to pace writers before the rate was
recorded, and a filter of 2 s still held the unthrottled rate. Removing the hold to check the test showed both.

Four one-core servers, records of 25 us at 4.9 MB/s and 3,500 reads a second, in memory on six reserved CPUs. One server was stopped for three quarters of every 8 ms, for 22 s. One pair of runs:

| | Pushback, s | Log saved | Read p99, ms | Failed reads |
|---|--:|--:|--:|--:|
| Before | 20.4 | 99.0% | 2.3 | 0 |
| After | 0 | 100% | 2.1 | 0 |

With 5 ms added to one server's operations on a real disk, pushback was 0.6 s before and 0.2 s after, and with 7 ms none in either. Our first three starvations, with cheap records, showed nothing: clients moved
their reads away, and the rest of the core sufficed.

## A copy that stays behind

An excluded copy that stays slow reaches its bound, and then serves no new position. A copy behind a congested link gets there at once. Neither slows writers, but
a dead server is replaced after `rereplication_timeout`, and these never were. So their shards had one current copy for as long as the fault lasted.

| Option | Verdict |
|---|---|
| Slow writers to the copy's rate | Rejected. One slow copy must not slow writers, and a copy that receives nothing would stop them. |
| A third copy for its shards | Rejected. The slow copy would still take its link's capacity, and the map has no state for a temporary copy. |
| **Drain the server, as after a failure** | Chosen. The planner already does so for a stalled one, and the copying uses only spare capacity. |

A server is drained if, for `rereplication_timeout`, one of its serving workers lacks log that is a second old and never reduces that gap by a tenth, while each of its shards
has a current copy. So a restart, a copy that catches up and a general overload start no drain. Neither does a full disk or memory, since its shards would fill the others.
Only one server is drained at a time, and none while another's shards wait for a repair or a drain.

A server without shards always keeps up. Rebalancing would return them at once, so one that has lost a copy gets none for 180 timeouts, or until it has been silent.

**Not solved.** Until its shards have moved, the failure of their other copy still fails reads of new positions, as it does beside a dead copy.
`copy_with_a_congested_link_is_within_the_read_timeout_when_the_other_fails` has that failure after 10 s, and remains an expected failure.

## Two slow servers

Any two servers share a shard, so only one slow server can be excluded, and none while shards have one copy.

| Option | Result |
|---|---|
| Exclude both, if any other server is fast | Built, and failed. In the model of `slow_copies.rs`, their common shard passed the lag bound on both copies, and the run's check of that bound failed 10.3 s into the fault. Two dead servers stop writers at the same bound. |
| Drain one of them | Rejected without a run. The two copies of a hot page report the same as two slow cores, and two disks at their quota the same as two slow disks. An exclusion that was wrong ends within a second. A wrong drain takes a server from a cluster that is already overloaded. |

**Not solved.** The operator can tell those cases apart, and drain one.
