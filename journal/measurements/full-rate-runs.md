# The full-rate run on Zen 5

`rated-load.md` has the same run on Zen 3. These ran with TLS and a 105 GB bound on the 32-core development VM. None had a wrong page, a lost
record or a failed read, and none holds. "Baseline" is 2a70dea with the new `bench`.

| Commit | Burst | Steal | Saved | Pushback, s | Read p99, ms | Slow seconds | Busy cores |
|---|---|---|---|---|---|---|---|
| 8b50972 | 30 s | Under 0.5% | All | 0 | 2.02 | 4 of 38 | 12.1 |
| 8b50972, under `perf` | 30 s | Under 0.5% | All | 11.2 | 1.80 | 3 of 38 | 12.2 |
| 8b50972, under `perf` | 30 s | Under 0.5% | All | 4.5 | 2.96 | 8 of 38 | 12.5 |
| d1193a4, beside three other benchmarks | 60 s | 0.15% | 85% | 57 | 338 | 58 of 78 | 11.0 |
| d1193a4 | 60 s | 3.8%, void | All | 4.2 | 7.78 | 44 of 78 | 14.3 |
| d1193a4 | 60 s | 0.87%, void | All | 0 | 3.01 | 12 of 78 | 13.0 |
| Baseline | 60 s | 0.98%, void | All | 0 | 1.90 | 2 of 78 | 14.7 |

The slow seconds of the first three were traced to page faults: `runs` outgrew its preallocation, and the table of active pages was released
and faulted in again. d090a56 addresses both.

## The baseline had the shorter tail

We first credited the new store with saving the whole burst. The baseline, run directly after the sixth row, shows that this CPU does it.
In that one pair:

| Burst | d1193a4 | Baseline |
|---|---|---|
| Busy CPU, s | 779 | 884 |
| Images written | 37.4 M | 43.5 M |
| Read p99 inside servers, ms | 2.64 | 1.11 |
| Slow reads that waited for their position | 297,000 | 107,000 |
| Slow reads that waited for CPU | 56,000 | 54,000 |
| Commit p99, ms | 6.3 | 4.8 |

The new code uses 0.88 of the CPU, but nearly three times as many of its slow reads waited for their position. Such waits dominate on Zen 3
too. The cause was hedges that caused each other (`../design/log/standby-source.md`). The baseline was not traced.

## After the fixes to hedges and read balancing

Every run on the same VM, in order. No read failed, and no page was wrong. "Traced" builds recorded each commit's times. Other
work was held back during the phases, but not stopped entirely.

| Build | Steal | Pushback, s | Burst read p99, ms | Slow seconds | Busy cores |
|---|---|--:|--:|--:|--:|
| d0a8b3e, with 6 s of `perf` | 0.54%, void | 1.1 | 3.82 | 17 | 14.0 |
| A backoff for hedges, traced | 0.07% | 0 | 1.36 | 3 | 13.0 |
| And their early end, and smaller frames, traced | 0.22% | 0 | 1.30 | 1 | 12.9 |
| a641579, with a steady lag of 86% | 0.16% | 28 | 2.05 | 5 | 12.6 |
| A little later, traced | 0.15% | 21 | 2.05 | 4 | 13.4 |
| 87fd268, with the stronger pressure (`../design/client/read-balancing.md`) | 0.42% | 1.1 | 1.04 | 2 | 12.4 |
| A little later, traced | 0.52%, void | 0 | 1.46 | 4 | 13.1 |
| ea1b72a | 0.49% | 0 | 1.39 | 1 | 13.0 |
| ea1b72a | 1.0%, void | 8.5 | 52 | 25 | 13.3 |

Four more runs were shortened or alternated between variants, and are not comparable. The slow seconds that we traced after the hedge
fixes had stalls of 2-20 ms in several processes at once, which we take for the host. Those of ea1b72a are not traced: its first run
had 49 ms in one second before the burst, and its second degraded over the burst's last 20 s.

With the 500 GB bound on 12 cores, four runs saved everything without pushback. At 5.1, 1.9, 0.37 and 1.5% steal, read p99 was
6.2, 3.6, 1.9 and 3.0 ms, and 6, 3, 1 and 2 of 14 seconds were slow.

On a Zen 3 VM, 6126214 alternated with the baseline; the manual has the table. Both saved less there than on the VM of `rated-load.md`.

One more Zen 3 run, of e7025bb at 26% steal, failed 3.5 million reads with a send delay of 2 s. The baseline failed none at 15% steal.
We could not reproduce that on 8 cores: with saturated servers, a starved generator or repeated pauses, ea1b72a failed no read, and
the baseline failed 392,000 with the starved generator. Each was one run.

## Why CPU stays near 0.88 of the baseline's

Sockets take 20% of a worker's samples in the kernel, `pread` 10% and `pwrite` 8%. Indexing takes 9%, and the rest is flat. Two pairs of
`measure_store`, side by side and relative to its file reads, repeated two earlier trials:

| Change | The store's time | Kept |
|---|---|---|
| Huge pages for the tables; also for the heap | 1%; 3% less | No: their faults stall reads |
| 25% spare slots in memory | 5% less | No: the files would need a quarter more memory |

tokio's `process` feature took 1-2% of a worker's samples, mostly while it polled, and is now off.

## Earlier runs with a 500 GB bound

At 60014ad, on separate VMs, the absorb run on a real disk held once, with a read p99 of 1.2 ms and 5.2 bytes written for each log byte. The
baseline failed 1,792 reads in it. The full rate on 12 cores saved all of the burst at a p99 of 7.5 ms, where the baseline failed 287,000 reads.

## On the way to 0.3.0

The same run on a 32-core Zen 5 VM that was shared with builds and tests. No page was wrong and no record was lost. Every failed read was shed by a late load thread.

| Build | Other processes | Steal | Saved | Pushback, s | Burst read p99, ms | Failed reads | Slow seconds | Busy cores | Images a second |
|---|---|---|---|--:|--:|--:|--:|--:|--:|
| fd52d551 | Brief, with under 1 GB of memory free | 0.50%, void | All | 7.0 | 5.1 | 7,204 | 13 | 15.3 | 693,000 |
| With the staged table, traced | 1 to 14 cores for 30 s | 0.10% | 87% | 59 | | 317,113 | 23 | 14.7 | 596,000 |
| With the other three changes below | Tests, about 6 cores throughout | 0.12% | 52% | 61 | 182 | 8,690 | 78 | 12.0 | 363,000 |

The first two gave four changes:

| Symptom | Cause | Change |
|---|---|---|
| Commit p99 of 10-20 ms in every second | Cache misses under the leader's lock | [Staging](../design/log/commit-tail.md) |
| The same | Replication queued behind appends | [A thread for it](../design/log/commit-tail.md) |
| Read p99 of 40-65 ms in second 0 | A second verification of each node's certificate by 48 clients | [The handshake's verdict](../design/operations/certificate-checks.md) |
| Pushback by one worker | Probably slack, which filled every core and so hid the slow one | [Pressure without slack](../design/client/read-balancing.md) |

- **Steal does not show a disturbance from inside the VM.** `load_threads.run_queue_ms` does: it was 150 to 600 ms in the slowest seconds.
- **Pushback outlasted its cause.** In the second run it continued for the 40 s after the other processes had ended, at 300 to 350 MB/s with all cores full.
- **Slack costs 12% more images** than the 619,000 of 0.2.0, an estimated 0.7 cores. We kept it: in the model a slowdown of 1 s needs 12.3 cores with it and 14.7 without. No run compares the two.
- **Not tried again:** fat LTO with one codegen unit, which [tripled the build time](../design/store/store-cpu.md). Profile-guided optimization needs a second build or a stored profile, and another allocator could save at most the 2% that `malloc` and `free` take.

Eleven workloads and variants ran at `--scale 0.02` in memory, with all processes on two busy CPUs: flatter and uniform writes, 4-8 KB records, scans,
old positions, a moving hot set, page images, pulses and reads after writes. Every answer was right. Their latencies and pushback say nothing.

## b4d03ad8 on idle machines

All with TLS. No page was wrong and no record was lost. None holds.

| CPU | Run | Steal | Saved | Pushback, s | Burst read p99, ms | Busy cores | Images a second | Other |
|---|---|---|---|--:|--:|--:|--:|---|
| Zen 5 | Full rate | 26.5%, void | 56% | | | | | **594,000 failed reads** |
| Zen 5 | Full rate | 1.07%, void | All | 28.5 | 12.5 | 15.4 | 691,000 | 27 us for a read in the client, 3.2 log cores, 7.4 cores before the burst |
| Zen 5 | Steady, 8 cores | 1.12%, void | 85% | | 11.5 | 7.5 | 58,000 | 7.9 s of pushback before the burst |
| Zen 3 | Full rate | Under 0.5% | 79% | | 11.2 | | 522,000 | |
| Zen 3 | The same, servers of 2da3bb09 | Under 0.5% | 74% | | 6.9 | | 445,000 | |
| Intel | Full rate, with 10 s of `perf` | 7.2%, void | 87.5% | 59 | 13.1 | 14.8 | 593,000 | [Its table](where-the-time-goes.md) |

We suspected slack, and alternated with a build without it on a Zen 3 VM. The burst is 30 s in the first four rows.

| Run | Slack | Steal | Saved | Read p99, ms | Inside servers | Slow seconds | Busy cores | Images a second |
|---|---|---|---|--:|--:|--:|--:|--:|
| Full rate | With | 1.7%, void | 78% | 44 | 22 | 36 of 38 | 15.8 | 493,000 |
| | Without | 0.7%, void | 80% | 16 | 8.4 | 36 | 15.6 | 466,000 |
| `--scale 0.75` | With | 0.12% | All | 3.7 | 3.4 | 10 | 14.1 | 532,000 |
| | Without | 0.12% | All | 4.9 | 3.3 | 10 | 13.7 | 463,000 |
| Steady, 8 cores | With | 7.6%, void | **2.4%** | 27 | 19 | 44 of 55 | 7.3 | 34,000 |
| | Without | 18%, void | **2.6%** | 21 | 11 | 55 | 7.5 | 13,000 |

Slack costs 15% more images and 2.5% more busy time, and does not explain the tail. Before the steady runs' bursts, 191,118 and 2,301 reads failed.
Reads alone fill eight Zen 3 cores, and the saturation guard then held the writers at 5 MB/s.

## With the cheaper store, and the fixes to the guard and to second 0

Zen 3, full length, alternating with the servers of 2da3bb09 under the same generator. [The manual](../../docs/benchmarks.md#the-full-rate-run) has four
runs on eight cores, of which three hold. At the full rate the host then withheld too much, and the late generator shed reads:

| Servers | Steal | Saved | Failed reads in the burst; after it |
|---|---|---|---|
| 2da3bb09 | 15%, void | 56% | 1,561,590; 191,618 |
| New | 21%, void | 60% | 2,401,578; 470,363 |

Runs with a burst of 15 s and 40 or 50% of the pages, on 16 Zen 3 cores. None holds. The others are under [the log](../design/log/commit-tail.md) and
[balancing](../design/client/read-balancing.md).

| Scale | Build | Steal | Saved | Read p99, ms | Other |
|--:|---|---|---|---|---|
| 1 | Short slices in the log | 0.52, 25%, void | 97, 50% | 22, failed | The second had replay that yields, and 1.2 million failed reads |
| 1 | 56a49f07 | 9.8, 1.6%, void | 62, 87% | 111, 26 | The first had 1,399 failed reads |
| 1 | And the guard's fix, more pressure, replay that yields | 2.1, 1.3%, void | 91, 86% | 43, 39 | |
| 0.65 | Those two builds | 5.5, 1.5%, void | All | 13, 6.2 | |
| 0.5 | More pressure; and replay that yields | 2.3%, void; 0.34% | All | 4.2; 2.2 | 9 and 4 slow seconds of 19 |
| 0.36, on 8 cores | The same two | 0.25; 0.18% | All | 2.4; 1.4 | 2 and 1 slow seconds |

630119e3 on eight cores of another Zen 3 VM, at full length, in order. No read failed.

| Scale | Steal | Holds | Saved | Pushback, s | Read p99, ms | Commit p99, ms | Slow seconds | Busy cores |
|--:|---|---|---|--:|--:|--:|--:|--:|
| 0.45 | 0.42% | No | All | 7.5 | 2.1 | 220 | 3 | 7.8 |
| 0.5 | 2.9%, void | No | 81% | 58 | 5.3 | Dropped | 28 | 7.9 |
| 0.45 | 0.09% | Yes | All | 0 | 1.2 | 2.9 | 0 | 7.6 |
| 0.5 | 0.13% | No | All | 45 | 2.1 | 901 | 3 | 8.0 |
| 0.45 | 0.20% | No | All | 0 | 1.5 | 3.2 | 1 | 7.7 |
| 0.5 | 0.08% | No | All | 6.8 | 1.9 | 248 | 4 | 7.9 |

The first two had a p99 of 15 ms in second 0, with punctual load threads. That and the single slow seconds without a host stall are not traced.

One more full-rate run on the Intel VM, with the changes to the store, the guard and the read order, is void with 24% steal; four light tests ran beside it. It saved 64% of the burst on 11.4 busy cores,
at a read p99 of 95 ms. No read failed, and every answer was right.

## The last changes of 0.3.0

All with TLS, on otherwise idle 32-CPU Zen 3 VMs, one VM for each table. No page was wrong and no record was lost. Figures are the burst's, and slow seconds the whole run's.
"Absorb" is `month-end-absorb.toml --scale 1 --time-scale 0.01` in memory.

**These virtual CPUs are probably hardware threads of a shared host.** One ran AES at 2.7 to 3.4 GB/s alone, and the median one at 1.8 to 2.2 when all 32 ran it.
A thread that is over 55% busy can therefore fall behind without any steal. The full rate keeps about 27 of them busy.

At 1770c04f. Bursts of the full-rate run are 20 s, and all runs are void:

| Run | Server cores; load threads; log CPUs | Steal | Saved | Failed reads | Read p99, ms | Commit p50, ms | What limited it |
|---|---|--:|--:|--:|--:|--:|---|
| Full rate | 16; 10; 5 | 14% | 62% | 87,128 | | 1,245 | The host |
| Full rate | 16; 8; 7 | 1.4% | 91% | 75,840 | | 1,122 | Full workers, and late load threads |
| Full rate | 18; 9; 4 | 1.5% | 87% | 116,896 | | 1,139 | The log, and late load threads |
| `--scale 0.75` | 16; 10; 5 | 6.3% | 99% | 0 | 28 | 897 | The host |
| Steady | 16; 10; 5 | 0.79% | All | 0 | 50 | 319 | The log, without pushback |
| Absorb | 12; 13; 6 | 0.59% | All | 0 | 8.0 | 4.0 | Workers 92% busy |

On the Intel VM, that commit's full-rate run saved everything without pushback at 0.47% steal: read p99 2.7 ms, commit p99 8.8 ms, 13.9 busy cores. Five of its six slow seconds
are consecutive and probably those of a `perf` recording. The sixth is the burst's second one.

With [the cipher and the checksum](../design/operations/transport-security.md#aes-gcm-on-zen-3), and [one more CPU for the log](../design/operations/load-generator.md#the-logs-cpus). All saved everything, except the first two:

| Run | Server cores; load threads; log CPUs | Steal | Read p99, ms | Commit p99, ms | Slow seconds | Busy cores |
|---|---|--:|--:|--:|--:|--:|
| Absorb, 92% saved | 12; 13; 7 | 1.0%, void | 6.6 | Dropped | 10 of 14 | 11.0 |
| The same without the changes, 80% saved | 12; 13; 6 | 5.6%, void | 15 | Dropped | 12 | 10.9 |
| Absorb | 14; 12; 6 | 0.60%, void | 3.9 | 11 | 4 | 11.3 |
| Absorb | 14; 11; 7 | 0.57%, void | 2.7 | 7.2 | 2 | 10.9 |
| Full rate at `--scale 0.7`, 30 s | 16; 9; 7 | 0.19% | 2.6 | 5.6 | 6 of 38 | 12.5 |

And with one network thread in the log. It was 87 to 93% busy on the leader, which led to the thread for replies:

| Run | Server cores | Steal | Read p99, ms | Commit p99, ms | Slow seconds | Busy cores |
|---|--:|--:|--:|--:|--:|--:|
| Absorb | 14 | 2.6%, void | 7.0 | 477 | 13 of 14 | 12.0 |
| Absorb | 12 | 0.60%, void | 3.9 | 12 | 4 | 10.9 |
| Full rate at `--scale 0.7`, 30 s | 16 | 1.9%, void | 29 | 202 | 6 of 38 | 13.1 |

### 5a7028d3

In order, at full length. All saved everything, with no pushback and no failed read. **None holds.**

| Run | Server cores | Steal | Read p99, ms | Commit p99, ms | Slow seconds | Busy cores | Log cores | Images a second |
|---|--:|--:|--:|--:|---|--:|--:|--:|
| Steady | 14 | 0.38% | 3.1 | 6.2 | 4 of 55: second 1, and three in the burst | 11.4 | 3.7 | 72,000 |
| Full rate at `--scale 0.8` | 16 | 0.58%, void | 1.8 | 6.0 | 1 of 78, in mid-burst | 13.9 | 3.4 | 570,000 |
| **Full rate** | 16 | 0.07% | 1.8 | 5.9 | 1 of 78, in mid-burst | 15.4 | 3.7 | 703,000 |
| **Steady** | 12 | 0.10% | 2.5 | 4.6 | 1 of 55: the burst's first | 10.3 | 3.6 | 72,000 |
| Absorb | 14 | 4.4%, void | 7.0 | 70 | 8 of 14 | 11.5 | 3.5 | 36,000 |

- The single slow seconds have a p99 of 4 to 6 ms. The full-rate run's also has a commit p99 over 10 ms, and a load thread that was 6 to 10 ms late. Its cause is not traced.
- The burst's first second was slow in most runs with the 500 GB bound. Page faults are not the cause on Intel: they are under 0.01% of the log's samples. It remains open.
- The last third of the steady run's normal phase has 84,000 images a second, against the goal of 65,000. [The model](../design/control/headroom.md#economics) predicted 85,000, and says why both goals cannot be met.
- The steady run needs 10.3 busy Zen 3 cores, against an estimated floor of 6 on Zen 5, and the full-rate run 15.4 against 9. Eight cores were not tried again.

### Three versions

`month-end.toml --scale 0.65 --time-scale 0.025 --data-scale 0.00325` on 16 cores, in the order final, 0.2.0, first, three times. Scale 0.7 had given one valid run of two.
"Final" is 5a7028d3 before the log's thread for replies. Each version ran its own `bench`, so the final one's log also had six CPUs instead of five, which shortens its tails.

| | Final | 2da3bb09 | e887f43 |
|---|---|---|---|
| Holds | Yes, yes, yes | No, no, no | No, no, no |
| Steal, % | 0.12, 0.10, 0.43 | 0.07, 0.17, 0.84 (void) | Under 0.1 over each whole command |
| Saved, % | 100 | 100 | 100, 99.2, 98.8 |
| Pushback, s | 0 | 0 | 12.6, 26.5, 28.0 |
| Read p99, ms | 0.71, 0.72, 1.0 | 1.69, 1.86, 2.14 | 4.8, 5.2, 8.2 |
| Commit p99, ms | 3.9, 3.7, 4.5 | 16, 17, 17 | 516, 1,212, dropped |
| Slow seconds of 38 | 0, 0, 0 | 2, 2, 2 | 10, 14, 15 |
| Busy cores | 10.57, 10.64, 10.80 | 12.46, 12.60, 12.84 | 15.3, 15.2, 15.3, with polling |
| Log cores | 2.8, 2.9, 2.9 | 3.2, 3.2, 3.3 | 3.6, 3.5, 3.5 |
| Images a second | 408,000-410,000 | 404,000-405,000 | 438,000-465,000 |

**Busy CPU is 0.84 of 2da3bb09's, against the goal of 0.8.** Workers were about 60% busy, so slack was off. Where it is on, its 14% more images add about 0.04 to that ratio.

## The release's code on an idle Xeon

The full-rate run with TLS on 16 cores of a 32-core 2.1 GHz Xeon VM, with the release build of d4f19cdb, five times in a row. No run is void, and none had pushback, a failed read or a wrong answer.
**Runs 2 and 4 are the first in which the rated load holds.** The goal of four in five is missed by five seconds in 390.

| Run | Steal | Holds | Read p99, ms | Worst second, ms | Commit p99, ms | Busy cores | Images a second |
|---|--:|---|--:|--:|--:|--:|--:|
| 1770c04f, earlier, with 8 s of `perf record` | 0.47% | No: 6 seconds | 2.67 | 5.4 | 8.8 | 13.9 | 706,000 |
| 1 | 0.05% | No: 2 seconds | 1.16 | 10.6 | 5.6 | 13.2 | 707,000 |
| 2 | 0.04% | **Yes** | 0.80 | 1.5 | 4.2 | 13.5 | 707,000 |
| 3 | 0.23% | No: 1 second | 1.05 | 7.8 | 5.7 | 13.4 | 707,000 |
| 4 | 0.07% | **Yes** | 0.86 | 3.5 | 3.9 | 13.2 | 699,000 |
| 5 | 0.12% | No: 2 seconds | 1.18 | 9.7 | 4.8 | 13.6 | 707,000 |

| Slow second | Read p99, ms | Commit p99, ms | The monitor's longest stall, ms | The latest load thread, ms |
|---|--:|--:|--:|--:|
| Run 1, second 35 | 10.6 | 12.0 | 3.0 | 30.9 |
| Run 1, second 68 | 9.4 | 32.6 | 2.6 | 0.4 |
| Run 3, second 49 | 7.8 | 6.4 | 4.3 | 7.9 |
| Run 5, second 29 | 9.7 | 3.7 | 11.8 | 20.2 |
| Run 5, second 46 | 7.9 | 7.4 | 13.7 | 1.7 |

Four coincide with a stall of a load thread or of the monitor, which suggests the host. The second one is a stall of the log. None is traced further, and the explanation excuses none.
A thread that stops for 10 ms delays 1% of its own reads in that second, and every CPU of this VM is in use, so no other can take its work.

The busy time is 1.5 times the [floor](where-the-time-goes.md) of 8.8 cores, which was estimated on Zen 5. Twelve and 14 cores were not tried.

**One steady run on 12 cores holds**, with the same build and 0.08% steal: read p99 0.68 ms, worst second 1.07 ms, commit p99 2.4 ms, 8.56 busy cores and 72,000 images a second in the burst.
That is more than the eight cores of the goal, and 1.4 times the floor.
