# Background threads

## Problem

With an archive, the rated load did not hold: read p99 was 2.3 ms instead of 0.42 at the normal load, and 10.9 instead of 3.6 in the burst.
A pinned server has no spare CPU, so snapshots, the index, the scrub and old reads share the workers' cores.

- A low priority limits a thread's share, but not its slice. Once the kernel has picked it, it runs until the next tick, 4 ms later. A trace had 32 such preemptions a second.
- Snapshots ran on the main thread, at the workers' priority.
- A polling worker never looks idle, so the index got a tenth of a core, and 30 MB/s, while the workers polled for half of their time.

The property to hold: background work gets all the time that the workers leave, delays a read by no more than a quantum of replay does, and never stops.

## Options

A C program on one CPU of a Xeon, Linux 7.3 with 250 ticks a second, beside other work. Its worker alternates between random busy and idle periods, or never sleeps. Background threads spin.
The figures are the share of time in which the worker waited for them, and its longest wait. One run each, of 0.5 s.

| Background threads | 40% busy | 83% busy | Saturated | Why not |
|---|---|---|---|---|
| One at nice 10, as before | 4 ms | 4.4 ms | 9.5%, 4 ms | |
| The same with a slice of 100 us | 4 ms | 4 ms | 10%, 4 ms | Only a tick ends a slice. |
| One in `SCHED_IDLE` | None | 0 or 3.9 ms | 0 to 0.8%, 4 ms | See below. |
| Two at nice 10 that yield every 200 us | 7%, 0.19 ms | 1.6%, 0.19 ms | 1.5%, 0.2 ms | A yield forfeits the rest of a 3 ms slice, so snapshots would starve. |
| **The same with a slice of 100 us** | 6.4%, 0.36 ms | 11%, 0.39 ms | 14%, 0.8 ms | Chosen for work whose demand is limited. |
| The same, and 100 us for the worker, 400 for them | 2.5%, 0.33 ms | 7%, 0.34 ms | 10%, 0.6 ms | A small gain, and any thread would preempt a worker sooner. |
| **Two at nice 19, 100 us, that yield** | 1.0%, 0.2 ms | 1.9%, 0.25 ms | 2.8%, 0.2 ms | Chosen for the index of a pinned server. |

`SCHED_IDLE` has the best latency, but a thread cannot leave it without a privilege. Beside any busy process it then runs once in 1.4 s, and a worker that needs a lock of the heap or of the
address space waits that long. Workers could grant it time by sleeping, but other processes would not. In a burst at the limit, snapshots got 0.02 cores with it, against 0.25.

| Question | Choice | Rejected |
|---|---|---|
| Where a thread yields | In the handler of its own timer's signal | Calls in every loop: sorting and decompression are inside libraries, and each new loop could forget one. Running the work in the workers' quanta has the same need. |
| Blocking tasks | A call after each chunk of a file | The signal: it would wake idle threads of the pool, and FUSE and CIFS fail calls with `EINTR`. |
| Polling | None while any background thread is runnable | Only on that thread's CPU: the kernel would gather all such threads there. Not measured. |
| Threads for snapshots | One for each worker | One for each server: a tenth of a core is too little for the log of a large one. |
| A container's CPU quota | A thread sleeps nine quanta after each one while the process uses over 90% of the quota | Priorities alone: the kernel stops every thread for the rest of its 100 ms. |
| The index in a burst or an overload | No rule | 3% of the process in a burst, which needed a model of the log's usual rate, and a pause in an overload. Both are deleted. |

A worker frees the pages that it has copied for a snapshot, so that no background thread takes the lock of its heap for each page.

## The question for a large machine

With the archive's threads at full speed, which way of sharing the workers' cores keeps read p99 within a quarter of a run without an archive? It needs dedicated cores for the workers, the log and the clients.

The first attempt, on Zen 4 with 2 to 19% of steal, answered nothing about latency: two runs side by side saturated their generators, and a run without an archive was among the worst.
Its counts, from two servers of four cores at `--scale 0.38`, one run each, before the index itself became cheaper:

| Variant | Index beside the normal load, MB/s | Workers' time in the run queue, cores: normal, burst |
|---|--:|--:|
| No archive | | 0.01, 0.02 |
| Nice 10, workers poll | 29 | 0.45, 0.62 |
| Nice 10, yields, no polling (two runs) | 52, 61 | 0.24-0.31, 0.38-0.45 |
| `SCHED_IDLE`, no polling | 48 | 0.06, 0.07 |

A trace of the yielding variant still had 38 preemptions a second over 1 ms, 32 of them by blocking tasks: 256 KiB of new tmpfs pages took 1.1 ms in that VM. Files in memory are now written in 32 KiB.

Snapshots also wait until they are overdue while the log keeps a core over 60% busy. That is 750 GB of log for a 3 TB database, more than a month-end, but only a fifth of the scaled burst. Its gain was not measured.

### After the change

Ten more runs on Zen 4 had 7 to 50% of steal. Eight short ones without an archive tested whether sleeping workers attract it: 10, 15, 39 and 15% with polling, and 11, 35, 23 and 8% without. They do not, measurably.

These are all the runs of 23646b75 on one Zen 5, in order, at the full rate on 16 cores, with 7 s of normal load and 10 s of burst. The 64 GiB VM held only 1.5 GB of pages, and a bound of 210 MB.
The index worked on the preload's backlog throughout. No page was wrong.

| Archive | Steal | Normal read p99 (median second), ms | The same in the burst | Slow seconds of 17 | Pushback, s | Busy cores in the burst |
|---|--:|--:|--:|--:|--:|--:|
| No | 1.9%, void | 0.78 (0.66) | 18 (11) | 6 | 0.4 | 13.5 |
| Yes | 0.24% | 1.2 (0.98) | 311 (3.2) | 4 | 1.1 | 14.4 |
| No | 0.30% | 0.50 (0.43) | 1.5 (0.96) | 1 | 0 | 11.5 |
| Yes | 0.19% | 3.0 (0.56) | 389 (3.5) | 5 | 1.3 | 14.3 |
| Yes, beside a sampler | 0.83%, void | 5.8 (4.4) | 230 (19) | 14 | 0.5 | 14.9 |

**The goal is missed:** none of these holds, and the archive raises read p99 by far more than a quarter. One deployed run of bf1ac424 on Zen 3, at `--scale 0.65` and 0.05% of steal, did hold, at 0.43 and 2.2 ms.

## What stands in the way

- **A stall of 0.4 to 0.5 s,** eight or nine seconds into the burst, in all three runs with an archive. It is not traced. The VM then had about 6 GB free, and the servers had reached 90% of their memory limit.
  A sampler of kernel stacks saw no worker waiting for a lock, but may have ended too early. Repeat it on a machine with room, with a trace of context switches.
- **The workers still wait for 0.67 cores in the burst,** against 0.04 without an archive, and 0.29 at the normal load. The background threads then take 1.35 cores.
- **File calls are over half of that:** 0.75 cores in the burst, and 1 at the normal load. The blocking tasks at nice 10 take 0.43 of them, beside 0.27 for the snapshots' own threads.
  Probably most is the first touch of new tmpfs pages, which a disk or S3 would not have. No profile confirms it.
- `SCHED_IDLE` for a pinned server had a sixth of the waiting at nice 10, in the first attempt. It needs a way out of starvation, such as `LimitNICE` in the unit and a thread that raises the priority.
- Not run: 14 cores, unpinned servers, a real CPU quota, and kernels before 6.12, which ignore the slice.
