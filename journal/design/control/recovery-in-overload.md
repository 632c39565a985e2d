# Recovery in an overload

## Problem

In an overload the log grows as fast as a copy replays it. A copy outside the in-sync set slowed no writer, so one that had been down for 15 s stayed 20 MB
behind and refused every read for as long as the overload lasted. The loss of the other copy then failed reads.

Wiped servers had two more faults. They copied every shard that had a peer before they turned to the archive, and a burst slowed that copy to 2 MB/s.
Shards without any copy came last: a third of the reads failed for 49 s, against 14 s without writers.

## The floor of redo

If a copy lacks D seconds of replay and writers keep the fraction f of their rate, it needs D / (1 - f). The goal was 30 s after an outage of 15 s, with f at least 0.4.
That takes 25 s at best, and leaves 5 s for the restart, for measuring the copy, and for its warm-up.

## Options

| Question | Option | Verdict |
|---|---|---|
| How to get the copy back | Index past the lag bound | Breaks the bound. |
| | Copy its pages from the peer | Costs the whole store, and every version within `history`. |
| | Serve as soon as the lag is within the bound, with long chains | Not built. With 100 us records it would serve 9 s earlier, but with 6 s of redo pending. `ok-to-stop` would pass while the loss of the other copy still fails reads. |
| | **Cap the write rate** | Chosen. |
| The cap | A fixed fraction of the copy's rate | Rejected: a short outage would cost as much as a long one. If both copies share a CPU, the copy speeds up as writers slow down, and 0.45 of its rate takes 39 s. |
| | **The copy's rate, less its gap over the rest of 15 s, but at least 41% of the members' rate** | Chosen. |
| Who is healthy | Compare disks and CPUs, as for an exclusion | Rejected: slowed writers leave the other copy idle, so every recovering copy looks slow. For the same reason, a copy is not compared for 8 s after it has slowed writers. |
| | **A copy that advances at 70% of the members' rate, and has memory and disk space** | Chosen. A slow copy then costs nothing. |
| When | Whenever a copy is behind | Rejected: it would slow the rated load. |
| | **Once appends have been delayed for three quarters of the last second or so, or after 30 minutes** | Chosen. A dead copy delays them for 250 ms. |

A shard's last copy is different while it refuses reads: it leaves writers a fifth of its rate, whatever the load, and so needs 1.25 times its time without them.

The leader tells workers of an overload. A repair then stops waiting for spare capacity, and copies at up to 100 MB/s while reads stay fast. Its cost reaches
writers through the limits of its two ends. An empty store first asks all its peers at once, and loads the shards that none provides from the archive.

## Taking versions from the peer

The cap alone left no margin: of the 29.8 s that a copy was busy before it served, 28.3 s were redo. Indexing the missed log took under 0.5 s.
But the other copy has already done that redo, and keeps a version for every 250 us of it, within `history`.

| Option | Verdict |
|---|---|
| Index the whole backlog, and serve with long chains | Breaks the bound, and the first read of each page waits for its redo. |
| Read the peer's pages at the copy's own position | The peer does up to 500 us of redo for each, on the core that limits writers. |
| Take only the newest version of each page | Leaves seconds of redo to the first read of each older position. |
| **A replay task asks the peer for one version for each of its runs, and replays the rest** | Chosen. It uses the requests and the installation of a repair, so there is no new message. Every failure falls back to redo. |

A task asks only if its chain costs 60 us and most of that is redo. Oldest-first replay keeps doing its own redo while 96 tasks wait, so a slow peer idles no core.
A version costs the copy about 30 us. So the floor for the first case below is 33,000 versions in 1 s, and it took 2.2 to 2.7 s of CPU.

One writer offers records as fast as it may, and one of two one-core servers is down for 15 s. The old and the new binary ran side by side, on reserved CPUs of a 2.1 GHz Intel VM, once each.

| Records, pages, bound | Serves after, s: before | Now | Writers meanwhile: before | Now |
|---|--:|--:|--:|--:|
| 100 us, 300, 8 MB; both copies on one CPU, so writers get 50% afterwards | 29.9 | 3.7 | 22% | 38% |
| 100 us, 80,000, 8 MB | 29.8 | 10.7 | 41% | 75% |
| 20 us, 80,000, 30 MB; with versions alone | Not in 35 | Not in 35 | 100% | 89% |
| The same, with the rate of the next section | | 21.9 | | 44% |

Cold pages gain little. The peer drops a version that is under 250 us from its neighbors, and its newest one is past the copy's bound. In the last case a fifth of the images came from the peer.

## The rate of a copy at its bound

The third case above is the brief's own, and it never recovered. A copy at its bound has the whole bound's records on each page, so it passes over all its pages
for 6 s while its applied position hardly moves, and then jumps by 20 MB. The leader took it for slow, except just after a jump.
A worker now also reports its received position less its pending cost in log bytes, which advances evenly.

With reads, and every answer checked: `overload.toml --scale 0.02 --time-scale 0.06 --data-scale 0.0003 --no-archive --faults faults/crash-in-overload.toml`
recovered in 23.7 s. Writers had 2.0 of their 4.4 MB/s, and 1.8 in the slowest seconds. No read failed when the other copy was killed. That is one run, at 4% steal.

A harder run had three servers, records of 40 us at 2.4 times the capacity, a fifth of them on two pages, and reads up to 30 s old. Servers were down for 15, 10, 8 and 3 s,
and the log leader failed during two of their recoveries. They took 18.9, 7.3, 12.2 and 4.3 s. All 410,000 pages were right, and no read failed.
Read p99 was 4 to 10 ms in most seconds, at 2.8% steal. It was 110 to 660 ms in seven: at the start, at faults, and just before the first copy rejoined. The hot pages had 369 ms.

**What stands in the way.** In the third case, 18.9 of 21.5 busy seconds are still the copy's own replay. The floor is one version for each changed page, 80,000 in 2.4 s.
Reaching it needs a store that accepts a version ahead of its received position, and then keeps the records before it only as history.

## Measurements of the cap

One writer offers records of 100 us as fast as it may, to servers of one core, in memory, on a 32-core VM at a load average of 35 to 50. One run each.

| Outage of 15 s | Serves after | Writers, MB/s | While it catches up |
|---|--:|--:|--:|
| Before; 300 pages, both copies on one CPU | Never | 0.63 | 0.63 |
| The same, now | 27 s | 0.63 | 0.25, and 0.28 on average |
| 80,000 pages, a CPU each, with a floor of 42% | 30 s | 1.29 | 0.55, and 0.61 on average |

A deadline of 20 s is out of reach in the first case: it would leave writers 25%. On the final code, three such runs were 3.0 to 6.5 MB behind at 20 s.
At a load average of 140, one of three was in sync at 30 s, and the others were 0.1 and 0.8 MB behind. Three more, while other programs shared their CPU, were 5.4 to 8.1 MB behind. So 30 s has little margin, and no quiet run has confirmed it.

| Two of three servers are wiped | Every shard is readable after | Without writers |
|---|--:|--:|
| Before | 49 s | 14 s |
| With the survey of peers | 25 s, and over 30 s | 13 s |
| Also, any failed peer counts for an empty store | 7 s | 7 s |

Three further runs took 6 to 8 s. The bound of these runs is 2 MB, so writers stop during the load from the archive.

Ten of 100 servers were wiped at once, in a burst of 3.5 MB/s with 2,500 reads a second, on 12 CPUs at a load average of 80. Each of the 4,096 shards had two copies again
within 7.6 s, in one run. That cluster held only 150 MB of pages.

With 2.4 GB of pages and the same load, all ten served again after 1.0 to 1.2 s, and no read failed. Some shards had lost both copies, and came from the archive. The worst second's p99 was 51 ms.
That is one run on 12 CPUs, at 2.4% steal, of `month-end.toml --scale 0.01 --time-scale 0.04 --data-scale 0.0008 --page-servers 100`. It needs 27 GB in memory.

`faults/peak.toml` on the full-rate run's options, with `--scale 0.7 --data-scale 0.0035 --tls`, has no valid run. Every answer was right in both attempts.

| Attempt | Result |
|---|---|
| On 24 CPUs by mistake, which left the load generator four | All log saved, and write outages of at most 0.17 s. The killed server was in sync after 3.3 s. 11% of the reads were never sent. |
| Beside other programs on 26 cores, at 3.3% steal | Void. |

On 12 CPUs, with four one-core servers at `--scale 0.08 --data-scale 0.0002` and 0.6% steal, one run failed no read and saved all the log, with write outages of at most 0.17 s.
Only the second in which the leader was killed missed 8 ms, with 16. Four such kills at `--scale 0.15` had 6.3 to 9.8 ms, and two pauses 2.1 and 2.9 ms. The seconds in which that replica returned had up to 13 ms.
I suspected the backlog that a new leader admits at once, but a pause has the larger one, and admitting a seventh of it gave 7.3 to 12.5 ms (at 2% steal). The cause was not traced.
Clients and replicas shared eight CPUs, and reconnect with TLS at those times.

The first attempt of the table had 0.5 s of pushback, `replay_cpu`, 2 s after a slow disk had healed. That copy rejoined with its lag just below the throttled range, but with a dense backlog.

## Wrong guesses

- I took the received position for a smooth measure of progress. A copy indexed 2 MiB and then replayed for 3 s, so it seemed to stand still, and was found healthy
  only after 22 s. A burst now also ends after 100 ms of redo.
- That change removed the long chains that had stopped writers at a cluster's start. Both copies then stayed a whole bound behind without serving, which is why the last copy has its own rule.
- The survey first looked for the refusal "has not loaded the shard". An empty peer says that it is catching up, or does not listen yet.

- I assumed that a copy stays once it has joined. It joined with the last 2 MiB unreplayed, whose chains stopped writers. The other copy was then idle, so this one was excluded as
  slow, for good. The bursts of 100 ms now last until it serves, and an excluded copy that has caught up rejoins in an overload.

## Not solved

- When writers are released at once, the limit on hot page replay lets chains reach 800 ms. That is the likely cause of the slow seconds above, which were not traced.
- The peer has no versions before `history`, so a copy redoes the earlier part of a longer outage itself.
- A copy that rejoins at a sustained load can slow writers briefly, as above.
- An empty store does not index the log while it loads from the archive. As a shard's last copy, it stops writers once they have used up the lag bound.
- A serving worker that takes over shards without a copy shares its core between their load and its writers.
- `status` counts a wiped server's shards as unavailable until it has all of them, although it already answers for those that it has.

## The late build of 0.3.0

These runs are of eb29e0ed, in a release build on the 2.1 GHz Intel VM, whose other CPUs were at a load average of 100 to 130.

| Case | Result |
|---|---|
| A copy is down for 15 s, with both copies on one reserved CPU | In sync within 20 s in three runs of three, and the loss of the other copy failed no read. |
| The run with `crash-in-overload.toml` above, on reserved CPUs | It served after 23.5 s, while writers had 1.87 of their 4.55 MB/s. No read failed, also when the other copy was killed, and the phase's read p99 was 1.0 ms. Every answer was right. One run. |
| Two of three servers are wiped in an overload, on reserved CPUs | Every sampled shard was readable after 1.3, 0.1 and 0.1 s, and after 1.8 s without writers. The archive answers until the shards are loaded. |
| Ten of 100 servers are wiped in a burst, with 2.4 GB of pages, on the shared CPUs | All ten were in sync and serving after 2.3 to 3.5 s. 7 of 100,000 reads failed, all in the second of the fault, which also had 0.5 s of pushback. Every answer was right. One run. |
