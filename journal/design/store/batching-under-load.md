# A loaded worker leaves requests in their sockets

## Problem

With 192 clients, one core failed reads at three quarters of the rate that it answered when it was offered more. A lone read costs a receive and a send,
11 us, and a page only 3 us. So a worker must batch to pass about 70,000 reads a second, and three things prevented it:

1. **The window limited a turn.** A client's share of the reply memory falls to a few pages when 192 are active. It also capped each turn, although
   a cached page's reply leaves at the end of the turn and takes no share.
2. **The rest of the queue then counted as a backlog,** which got one turn for 64 first turns. Those clients waited 100 ms and were refused, while the others were served one read at a time.
3. **Every request was received on arrival,** so a connection with four queued reads had paid for four receives.

## Decision

| Change | Why it is safe |
|---|---|
| A turn takes up to 16 pages whatever the window, as long as the store answers them at once | Only for an established client whose socket has taken all its output. Reads that wait for the disk still count. |
| A backlog gets a turn after 64 pages of first turns, not 64 turns | Lone reads keep their priority. |
| Established connections receive, in order, only while fewer than 32 clients wait for a first turn | The wait counts as the first request's queue delay, so the refusal after 100 ms still applies. One connection passes in every turn, for control requests. |

The batch size now follows the load without a timer: the longer a pass over the clients takes, the more requests each socket holds. Below saturation no connection waits.

Not built: pausing a connection until its own turn has passed. It also gives one receive for each turn, but a request then waits up to two passes instead of one.

## Results

One core, 192 clients, 2,000 cached pages, TLS, on a Zen 5 VM. Thousands of reads answered in a second; bold means that none failed. Each row is one run of `bench`.

| Offered | 40 | 60 | 70 | 80 | 100 | 120-130 | 150-160 | 180-220 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before, beside other work | 39 | 26 | | 63 | 68 | 60 | 63 | 60-65 |
| After, beside other work | **40** | **60** | | **80** | **100** | 116 | 96 | 104-113 |
| Before, 24 polling load threads, 4.7% steal | **40** | | 60 | | 64 | 69 | 64 | |
| After, the same with 3.6% steal | **40** | | **70** | | 89 | 71 | 87 | 80-81 |

The three changes were not measured apart. **The goal of no failure below 90% of the peak is not met.** Another run answered 87,000 of 100,000, and then 153,000 of 160,000:
a stall of the clients caused refusals, after which the worker served only 61,000-90,000 for three seconds. At 300,000, 600,000 and 2 million offered, the run with 3.3% steal answered
99,000, 119,000 and 103,000. Its base load of 50,000 already filled the core, and its p99 in the third second after each overload was 3.9 ms, a failure and 12 ms.

## The dip after a stall

The likely cause is that backlogs still got only a fifth of the pages. A stalled client thread turns a dozen connections into backlogs, which then wait 100 ms and are refused,
and the clients' [windows](../client/read-overload.md) shrink their batches. The 64 pages are therefore divided by the number of backlogs, down to 8. One deep pipeline gets what it got before.

**That change has no measured gain yet.** Its runs had two load threads, which were the limit from 75,000 reads a second, and neither it nor 0.2.0 was reliably ahead.

Built and dropped, for the same lack of evidence: refusing a full queue after 10 ms only once it has not been empty for 100 ms. A burst would then wait in its socket instead of being refused.
It is the next thing to measure, with enough idle cores for the clients.

## The collapse in an overload

With idle cores for the clients, the cause showed. One Intel core at 2.1 GHz answered 102,000 reads a second without a failure, and then only 60,000 for as long as more were offered.
Latency inside the server had two modes: half of the reads took under 2 ms, and the others 20 to 100 ms. A send held two pages on average.

Refusals had shrunk the windows of some clients to one or two reads. Their queues were always empty, so each of their reads had a first turn, and the next one followed within a millisecond.
Backlogs got over half of the *pages*, but a lone read costs four times as much, so they got an estimated quarter of the *time*. They waited, were refused, and became lone readers too.

| Change | Why |
|---|---|
| A turn costs 3 pages beside its own. While first turns have over a third of the cost, a client that empties its queue joins the backlogs' round, and its socket is not read until that ends. | It is FQ-CoDel's rule for sparse flows. Every client then has one receive and one send in a round. |
| Below that share, nothing changes. | The plain rule would make a light client wait for 48 scans, about 4 ms. A third of a core covers the rated load. |
| A client that reads its replies may start 16 pages whatever its window, while started reads take under half of the reply memory. | Among 192 clients a window is 2 to 6 pages, so a few cache misses ended a turn. A disk that does not keep up restores the windows. |

The first change alone raised the sends of 15 or 16 pages to 71% of all pages, in a development build. The two were not timed apart.
Thousands of pages a second in consecutive 2 s of an overload, with 192 clients, TLS, 7 polling load threads, files in memory and 0-4% steal. The builds alternated:

| Workload | Offered | b4d03ad8 | After |
|---|--:|---|---|
| 2,000 pages, 1 MB/s of log | 160 | 88, 80, 71, 75 | 107, 111, 112, 108 |
| The same again | 160 | 83, 73, 69, 73 | 109, 104, 92, 93 |
| 100,000 pages, 87% misses | 90 to 150 | 71, 72, 72, 71 | 87, 80, 88, 84 |
| 2,000 pages, 10 kB/s of log | 160, then 240 | 154, 126, 141 | 149, 145, 148 |

The first workload gets slower by itself, as its chains grow. In the last one, no read failed at 140,000 in either build; at 160,000, 7.8% failed before and 0.2% after.
The new build also had that hour's other commits. Not run: a real disk, and 10 times the peak, for which the generator needs 24 cores.

More runs of that last workload, whose peak is about 150,000:

| Offered | Runs | Result |
|---|---|---|
| 125,000, after 100,000 | Three pairs | No failure. p99 was 14.8, 11.5 and 13.8 ms before, and 14.3, 15.1 and 11.6 after. |
| 125,000, straight after 40,000 | Two of the new build, at 6% and 0.6% steal | No failure, but refusals, and a p99 of 297 and 135 ms. |
| 210,000 and 420,000 | The same two | It served 143,000 to 160,000. p99 was about 280 ms in the first second after each, and 1.3 to 3.7 ms in the second. |

What remains is the cost of a page in a full batch, under 7 us, and about 8,000 refusals a second, by which the clients' windows find their limit.

## The late build of 0.3.0

```sh
surgepage bench workloads/read-overload.toml --scale 1.6 --data-scale 1 --page-servers 1 --log-replicas 1 \
    --no-archive --tls --client-threads 7 --data-dir /dev/shm/surgepage
```

One run of eb29e0ed on 12 reserved CPUs of the 2.1 GHz Intel VM, without steal. The peak is 148,000 reads a second. Rates are in thousands a second, and those of the overloads are the worker's own counts.

| Offered | Answered | Failed | p99 inside the server, ms | Client's p99 in the second and third second afterwards, ms |
|--:|--:|--:|--:|---|
| 112; 128; 144 | All | 0 | 9; 11; 24 | |
| 160 | 148 | 8% | 97 | |
| 240 | 116 | 49% | 591 | 0.8; 0.3 |
| 480 | 188 | 58% | 51 | 3.4; 0.4 |
| 1,600, of which the generator sent 43% | 126 | 92% | 325 | 305, with the generator still late; 0.3 |

So no read fails below 90% of the peak, and p99 is under 4 ms from 2 s after each overload. **The goal of 90% of the peak in an overload is missed: 78% at 1.6 times, and 85% at 11 times.**
On a quiet Zen 3 VM with 24 load threads, which sent 88% of the highest rate, the core answered 96,000 of 98,000, then 66,000 of 210,000, and 113,000 and 120,000 of 420,000 and 1.4 million.
A run of 1770c04f beside builds failed 279 reads at 105,000, in a second with a host stall of 20 ms, and none at 120,000 just after. That may be all there was to the failures at three quarters of the peak.

Without TLS and with four load threads, 192 clients had no failure at 149,000 in three runs, and peaked at 165,000 to 179,000. Four clients got 211,000 to 215,000. A check that asks for three quarters of
the rate at which four clients fail passed in two runs of the three.

Three more runs on those CPUs, without steal. The first went straight from 144,000 to the overloads. The others are the whole workload at `--scale 2.1`, which proved too high:

| Build; load average of the other CPUs | Offered: answered, in thousands a second |
|---|---|
| eb29e0ed; 29 | 144: all. 240: 209. 480: 224 |
| 4b2f7c06; 80 | 147: 136. 168: 101. 189: 94. 210: 73. 315: 133. 630: 92. 2,100: 53 |
| 4b2f7c06; 73 | 147: 127. 168: 113. 189: 110. 210: 84. 315: 142. 630: 130. 2,100: 87 |

The generator did not send 66 to 76% of the highest rate, and p99 in the third second after the two largest overloads was 11 and 117 ms in one of those runs, and under 1 ms in the other.
The two builds were not alternated, so the difference between them may be the machine's.

**What stands in the way.** The worker has two states. In the good one, its p99 is 50 ms and it answers over 200,000. A profile there has 42 to 47% in the kernel, 12 to 14% in AES-GCM and 11 to 13% in copies, and it receives one segment for five to nine reads.
In the bad one, its p99 is 400 to 700 ms, so some clients wait far longer than the 100 ms after which a queue refuses. A mild overload that lasts leads there: in all three such runs, on both processors, the rate fell phase after phase to
half or two thirds of the peak. The likely cause is that refusals shrink some clients' windows until they send lone reads again. The bad state was not profiled, and nothing was changed for it.

## The bad state, profiled

The question for a 32-core machine: where does the time of a core go that is offered 1.5 to 10 times its peak, when the load generator has cores to spare?

All runs have one core, 192 clients, TLS, files in memory, and 11 load threads, or 27 at ten times the peak. Rates are answered reads, in thousands a second.

| 66eeb32a on a Zen 5 VM, one run each | Steal | Offered: answered |
|---|--:|---|
| 2,000 pages, no log | 0.7% | 160: all. 190: 177. 280: 174. 500: 181 |
| 2,000 pages, 20 kB/s of log | 3.4% | 120: 112. 160: 86. 280: 89. 500: 122 |
| 400,000 pages, uniform reads, 90% misses | 1.0% | 80: all. 100: 94. 140: 104. 200: 94. 400: 116 |

So refusals and the clients' windows are not the cause: without log, the rate is flat. With 150 records a second, 12% of the reads of a fully cached database missed the cache.
Throwaway counters of each turn showed the chain:

1. A client's position is 100 to 400 ms old in an overload, so the cached state of a popular page is often too new. The read applies the page's whole chain, which grows for as long as the run lasts.
2. A chain of over 80 us of nominal redo takes several steps, and each such step ended the pass over started reads. Turns then started reads faster than they finished.
3. At half of the reply memory, windows fell to 2 pages. Up to two thirds of all turns ran in that state. Their clients waited for hundreds of milliseconds, and were refused.

| Change | Effect |
|---|---|
| Each read that a turn leaves unanswered may delay the next turn by 60 us, and all of them by 1 ms | With 25 and 400 us, turns with small windows fell by only half, and the rate rose from 49 to 51, at 27% steal. The present values were not timed alone. |
| [The cache keeps older states](older-cached-states.md) | Misses fell from 7,000 to 1,000 a second, and the rate no longer falls during an overload. |
| Queued refusals no longer reduce a turn to the window | It concerned up to 3% of turns. Not timed alone. |

The delay is a time, not a count of steps, because one client's costly records would otherwise stop the others for 8 ms. Pausing only the backlogs' turns was rejected on paper: lone reads would take their share.

Results on a Zen 4 VM, one run each. Short steps gave a peak of 100 with cached pages and 85 with uncached ones. The host withheld much of the CPU time, so **every run is void for latency**.

| Pages | Offered | Seconds | Steal | 66eeb32a | After |
|---|--:|--:|--:|--:|--:|
| Cached, side by side | 150 | 3 x 20 | 21% | 68, 49, 52 | 91, 88, 92 |
| Cached | 300 | 60 | 6% | | 99 |
| Cached | 1,000, of which the generator sent 99% | 60 | 2% | | 100 |
| Uncached | 127, then 255 | 30 each | 11% | | 63, 74 |

The cached peak was itself measured at 17% steal, so it is a lower bound. The client's p99 in the third second after each overload was 0.7 to 2.4 ms, and 11 ms at 21% steal.
The profile of the cached overload has 59% in the kernel, where zeroing the sockets' pages takes 22%, then 10% in AES-GCM and 8% in copies.

**Uncached pages missed the goal in that run, with 74% and 87%.** They did not collapse on the quieter Zen 5, and ten times their peak was not run.
Below about 60,000 reads a second, the 32 requests that each of 192 clients may queue take over 100 ms. A worker then refuses all of a client's requests for a while, which empties its window. A limit on the window's decrease is the next thing to try.

Wrong guess: that a socket which was full once keeps its client at 2 pages a turn. No turn had such a socket, even with load threads that stalled for 700 ms.

Expired reads are not a cause either. A client sends none that is near its deadline, and at most 0.1% of its failed reads ended without a reply before the change; none did after it.
A request has no deadline in the protocol, so a worker still serves what it had queued before a stall of its disk: at most 100 ms of arrivals.

## The main job

One profile of 66eeb32a at the full rate on 16 Zen 5 cores, without an archive, has 47% in the kernel. The largest items are copies from and to the files in memory (7.8%), their page lookups (7.8%),
copies in user space (5.3%), `index_frame` (4.2%) and the clock (3%). No other symbol has over 2.3%. Nothing was changed for it, and 0.3.0 was not profiled beside it.
