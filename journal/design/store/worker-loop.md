# The worker's loop

## Problem

A page costs a core about 2 us to copy and checksum, but one receive and one send cost 8-11 us, and a wake-up 40 us more (`surgepage probe`).
The loop has to batch when there is load, add no delay when there is none, and keep replay from delaying reads.

## Design

One tokio `current_thread` runtime for each worker. Connection tasks only parse and queue. One scheduler task serves the queues in turn, runs a quantum of background work, and yields, which polls the sockets.
Whatever arrived during a turn is the next batch, so there is no batching timer.

- The scheduler is a spawned task, not the `block_on` future. tokio polls that future before the tasks that the same `epoll` call woke, which would put one more replay quantum before every read.
- Strict priority for reads would starve replay long before the core is full, because single reads are served at their most expensive. Background work therefore runs at least every 600 us.
- io_uring for sockets was not built. In the profile, the time is in TCP and in waking the receiver (14-18%), not in system call entry. `socket-cpu.md` measures it.

## Changes

`stages` on a separate 32-core VM; pages a second for one core, from 48 connections.

| Change | Cached, 1 in flight | Cached, 8 in flight | Cached, batches of 8 | Disk, 2 in flight |
|---|---|---|---|---|
| Each connection's own send buffers and writer task | 61,000 | 167,000 | 178,000 | 62,000 |
| Every reply from one shared buffer, sent at once | 68,000 | 201,000 | 193,000 | 51,000 |

That is one run each. Copying into the cold per-connection buffers had been 20% of the profile.
The loss on disk reads was a surprise: completions arrive in any order, so each reply became its own send.
Now a reply is queued instead if it waited for the disk and its client has more reads in flight.

Three alternating runs, with other work on the machine:

| | Cached, 8 in flight | Disk, 2 in flight |
|---|---|---|
| Every reply sent at once (a448af9) | 146,000, 198,000, 147,000 | 36,000, 37,000, 47,000 |
| Final (ffef6f0, which also shares receive buffers) | 165,000, 225,000, 192,000 | 47,000, 54,000, 56,000 |

**Polling before sleeping** has no measured gain. With it and without it, four one-core servers at `--scale 0.2` used 88 and 86 CPU seconds, and the latencies of those two runs were dominated by other work on the machine.
It was limited to pinned workers whose idle periods average under 75 us, where a wake-up costs about as much as the poll.

That limit kept workers asleep at 12,500 reads a second, probably because a sleeping worker's idle periods include its wake-ups.
Three alternating runs of the benchmark in `socket-cpu.md`, with steal time in parentheses:

| Longest poll | Busy CPU in the burst, s | Read p50 in the burst, ms | CPU of the whole run with polling, s |
|---|---|---|---|
| 150 us | 33.9 (0.6%), 37.4 (6.7%), 35.1 (33%) | 0.30, 0.59, 17 | 42, 46, 42 |
| 500 us | 34.0 (3.2%), 29.8 (0.1%), 32.2 (1.3%) | 0.38, 0.23, 0.27 | 73, 74, 74 |

Steal raises busy time, so the gain is between 3 and 12%. It adds no capacity, since a saturated worker never sleeps, and it
spends the idle time of a pinned core. The limit is now 300 us, for idle periods under 150 us, so that a lighter load still sleeps.

## Indexing misses its target

The target is 500 MB/s for a core, and it reaches 240-320 beside other work and 389 alone. Half of the time is in `Store::ingest`, and nearly all of that is stalls on each page's state and on the stripe table. The kernel takes another 30%, for the socket and the journal.
Prefetching 12 records ahead, instead of a whole frame at once, only moved the stall to the prefetch instruction (306 and 320 MB for each CPU second, against 300 and 266; no gain on the development machine), so it was not kept.
That points at TLB misses under nested paging. The next step is a smaller per-page state, which now spans three cache lines.

## The length of a turn

A turn polls the sockets, runs the runtime and the worker's checks, and switches between the code of TCP and of replay. The machine's speed varied by 20% between runs,
so one saturated worker drew a new setting every 23 ms. It served 16,000 reads a second over TLS from 48 clients, in memory on Zen 5, while pushback kept it full of replay.
Images a second in two runs, with a standard error of 2%, and the mean latency inside the server:

| Background quantum, longest delay of it | First run | Second run | Latency, us |
|---|--:|--:|--:|
| 100 us, 300 us | 42,100 | 38,900 | 84, 115 |
| 100 us, none | 42,400 | 40,400 | 241, 197 |
| 200 us, 300 us | 44,900 | 40,500 | 145, 245 |
| 200 us, none | 44,300 | 42,300 | 268, 271 |
| 300 us, 300 us | 46,300 | 42,700 | 1,083, 1,343 |

Not polling again after reads gains nothing. A quantum of 200 us gains about 5%. The latency at 300 us explains why that quantum once failed ([socket-cpu.md](socket-cpu.md)):
reads kept their 200 us, and so got under half of the core. The read quantum and the delay were therefore doubled with it, which keeps every share.

## Longer turns on a saturated worker

The same method, with an eighth of the full-rate run on two Intel cores, and 0.1-4% steal. The read quantum and the delay grew with the background quantum. Replays a second
relative to 200 us, adjusted to equal reads and log, in two runs of two workers. The next column is from one run with 25,000 reads a second for each worker, not adjusted. Each p99 is from a whole run with one setting.

| Background quantum | Sockets are polled | Replays | With more reads | Receives for each read | Read p99, ms |
|---|---|--:|--:|--:|--:|
| 200 us | After every turn | 1 | 1 | 0.95 | 1.3, 1.6 |
| 500 us | After every turn | About 1.05, in another run | | | 2.3 |
| 800 us | After every turn | 1.04-1.10 | 1.17-1.19 | 0.88 | 3.7 |
| 800 us | Once for each quantum | 1.06-1.12 | 1.33 | 0.79 | 5.4 |
| 200 us | Every 800 us | 1.03-1.06 | 1.16 | 0.78 | 5.2 |

Replay is over half of this worker, so 800 us frees 4% of it. I had expected p99 to rise by one quantum. It rose by three or more, mostly through reads that arrive before their position
and wait for further polls: those over 1 ms went from 3,900 to between 20,000 and 47,000. The goal is p99, so a longer turn was not built. Untried: 500 us only under pressure, and only while no read waits.

## The resulting schedule

| Priority | Work | Longest turn |
|---|---|---|
| 1 | Indexing the log, in steps of 32 KiB with memory checked before each | 200 us |
| 2 | Reads, 16 pages of each connection in turn | 400 us |
| 3 | Maintenance, urgent replay, then oldest-first replay within its [budget](../../../docs/controller.md) | 200 us. Reads delay it by about 600 us at most, and indexing by 2 ms. |

While reads wait behind over 512 KiB of log, the worker receives up to 48 MiB ahead of its index, and answers those whose pages that log does not change.
Requests that arrive during a turn form the next batch, so nothing waits for a timer.
A pinned worker whose idle periods average under 150 us polls for up to 300 us before it sleeps, so it shows a full core from about 6,000 requests a second. An unpinned worker never polls, and no worker does while a [background thread](background-threads.md) is runnable.

Disk I/O is direct, through io_uring, or through a thread pool where io_uring is forbidden or the kernel is older than 5.19. On tmpfs the worker copies inline. The start-up log names the engine.
Clients' reads go to the device at once. Background I/O is limited to a window that keeps the device's measured queue near 0.5 ms, or up to 1.5 ms when [replay falls behind](../control/control-laws.md#the-replay-budget).
