# Where the time goes: the main job on one machine

The job is [the full-rate run](../../docs/benchmarks.md#the-full-rate-run): 250,000 reads a second through a burst of 350 MB/s, with TLS, in
memory, on 16 page server cores. The load is offered on a schedule, so a phase lasts as long for every worker. A worker that has not finished
its share shows that as lag, and finally slows the writers. So the table gives the workers' spread in busy time and lag.

## At b4d03ad8

One run on an idle 32-core Intel Xeon VM at 2.1 GHz. It is **void**, with 7.2% steal, most of it before second 50. Shares are from 10 s of
`perf record -a -e cpu-clock` in mid-burst, by symbol, and the rest from `report.json` and `status.jsonl`.

| | Normal | Burst | After |
|---|---|---|---|
| Log offered, GB; saved | 0.36; all | 21.0; 87.5% | 0.36; all |
| Time to save it at the measured rate, s | 9.0 | 68.5 | 9.0 |
| The least that the schedule allows, s | 9 | 60 | 9 |
| Busy page server cores | 7.0 | 14.8 | 7.7 |
| **The limit**, in cores for the offered load | 4.5 | 8.8 | 5.4 |
| Busy share of the median worker; the 90th percentile; the last | 37; 43; 43% | 99; 100; 100% | 35; 39; 40% |
| Their median lag, as a share of the bound | 35; 36; 36% | 56; 80; 86% | 27; 28; 28% |
| Read p50; p99, ms | 0.09; 10.8 | 0.35; 13.1 | 0.04; 0.59 |
| Of that p99: inside the servers; before the client sent it | 1.9; 6.9 | 7.2; 6.1 | 0.24; 0.04 |
| Commit p50; p99, ms | 1.8; 9.8 | 1,139; dropped | 1.0; 356 |

**How the limit is counted.** A read needs 17 us, of which a bare C loop takes 14 for the [sockets](../design/store/socket-cpu.md). A record needs
0.15 us in each of two copies, and an image 6 us. The burst has 2.7 million records a second, and its bound needs 619,000 images. These floors are
estimates from Zen 5. At the offered rate the run would need about 16 cores, or 1.8 times the limit.

| Cores in the burst | Computing | Sending and receiving | Files, in memory | Waiting | Of |
|---|--:|--:|--:|--:|--:|
| Workers | 8.1 | 3.9 | 3.1 | 0.9, for the host or for requests | 16 |
| Log replicas | 1.5 | 1.1 | 0.3 | 2.1, for messages | 5 |
| Load threads | 3.8 | 5.1 | | 1.1. Polling is 3.3 of the other two columns. | 10 |

Sending includes TLS and tokio. The kernel's copy out of a buffer serves both files and sockets, and is divided by their bytes.

**Why the last were last.** They had more work. The last worker indexed 386,000 records a second and the median one 275,000, because it holds the
most written page. Clients moved a quarter of its reads away, which was not enough on a full core, and it limited the writers for most of the burst.
The other 15 were as busy, since half of them spent their spare time on slack. Of the reads, 6.1% waited over 1 ms for a core and 4.6% for their position.

## The tail with spare cores

At three quarters of the load on a Zen 3 VM with 0.12% steal, workers were 79 to 92% busy and nothing was pushed back. Ten of 38 seconds were still slow.

| Burst, reads that waited over 1 ms for | Their position | A core | A chain | The disk |
|---|--:|--:|--:|--:|
| Share of all reads | 4.8% | 0.12% | Under 0.01% | Under 0.01% |

So below saturation the tail is the log's: the three replicas used 3.8 of their five CPUs, and commit p99 was 9.3 ms.

## What follows

| Finding | Remedy |
|---|---|
| At the full rate, workers are busy. | Cheaper reads, records and images. |
| Below it, reads wait for the slower follower. | Less CPU in the log. [Changes to its scheduling](../design/log/commit-tail.md) gained nothing. |
| One full worker limits writers while others have slack. | [More pressure](../design/client/read-balancing.md) on that worker. |

## With the cheaper store and that pressure

No quiet machine could run the full size, so this is `--scale 0.45` on eight Zen 3 cores, with 0.05% steal. **It holds**, as did one of three later runs. Shares are from the workers' own timers.

| | Normal | Burst | After |
|---|---|---|---|
| Time; the least that the schedule allows, s | 9; 9 | 60; 60 | 9; 9 |
| Busy page server cores; the limit, as above | 4.0; 2.0 | 7.2; 3.9 | 4.4; 2.3 |
| Busy share of the median worker; the 90th percentile; the last | | 88; 90; 91% | |
| Their median lag | | 55% for all | |
| Cores for oldest-first replay; urgent replay; reads, indexing and the rest; waiting | | 2.25; 0.08; 4.7; 0.9 | |
| Read p50; p99, ms | 0.09; 0.37 | 0.24; 0.99 | 0.09; 0.46 |
| Commit p50; p99, ms | 1.2; 2.0 | 1.6; 2.6 | 1.2; 1.9 |

That is 1.8 times a limit that was estimated on the faster Zen 5. No worker is last: those with more records serve fewer reads.

**What stands in the way of the full rate.** In proportion it needs 16 busy Zen 3 cores. The generator's ten threads are 85% busy, and the log uses 3.7 of
its five CPUs. With all 32 virtual CPUs busy, steal was over 0.5% in each of the ten runs at `--scale 1`. Slack takes 14% more images, or about 4% of the busy time.

## The full rate at 5a7028d3

One run on a quiet Zen 3 VM, with 0.07% steal. It saved everything and [missed by one slow second](full-rate-runs.md#5a7028d3).

| | Normal | Burst | After |
|---|---|---|---|
| Time; the least that the schedule allows, s | 9; 9 | 60; 60 | 9; 9 |
| Busy page server cores; the limit, as above | 7.9; 4.5 | 15.4; 8.8 | 8.3; 5.4 |
| Busy share of the median worker; the last | | 96; 99% | |
| Their median lag | | 55; 61% | |
| Log cores | 1.9 | 3.7 | 1.9 |
| Load threads' busy time for a read, us | 28 | 31 | 26 |
| Read p50; p99, ms | 0.09; 0.57 | 0.31; 1.8 | 0.08; 0.43 |
| Commit p50; p99, ms | 1.3; 3.0 | 2.0; 5.9 | 1.3; 3.2 |

The last worker holds the most written page. It indexes 450,000 records a second against 320,000, and serves 13,000 reads against 16,000.
Of the reads, 1.0% waited over 1 ms for their position and 0.15% for a core. The log leader's network thread, at 82% busy, is the one that cannot be spread over more CPUs.
