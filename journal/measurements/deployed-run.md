# The deployed run

[The main job with an archive](../../docs/benchmarks.md#the-deployed-run): 250,000 reads a second through 30 s of a 350 MB/s burst, with TLS, a directory archive
and 16 page server cores, in memory. It takes 118 GB there. Every run of these series is listed. None had a wrong page or a lost record.
Threads' times are from `/proc/PID/task/*/schedstat`, read once a second, and the rest from `report.json` and `status.jsonl`.

## Before the work on speed

26a2be48 (0.3.0) and 66eeb32a (its fixes) alternate on a 32-core Zen 3 VM. **All six runs are void**, and none holds.

| Commit | Steal | Read p99, normal; burst, ms | Saved, MB/s | Pushback, s | Slow seconds of 38 | Failed reads | Busy cores, normal; burst | All archived after, s | Index in the burst, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 26a2be48 | 2.3% | 7.5; 33.5 | 250 | 20.3 | 36 | 0 | 9.6; 15.7 | 32 | 11 |
| 66eeb32a | 1.8% | 2.9; 11.8 | 291 | 27.7 | 31 | 0 | 8.9; 15.8 | 27 | 17 |
| 26a2be48 | 1.1% | 2.3; 8.8 | 312 | 28.5 | 32 | 0 | 8.7; 15.9 | 28 | 15 |
| 66eeb32a | 2.0% | 3.8; 8.3 | 297 | 28.7 | 34 | 0 | 9.1; 15.8 | 27 | 14 |
| 26a2be48 | 29% | Failed | 156 | 17.5 | 38 | 1,083,872 | 5.9; 11.9 | 14 | 9 |
| 66eeb32a | 7.4% | 22; 46 | 296 | 13.8 | 36 | 0 | 9.1; 15.5 | 32 | 15 |

The fixes' cost is within this noise: it cannot show less than about 5%.

**Where the time goes**, in the first run of 66eeb32a. The [limit](where-the-time-goes.md#at-b4d03ad8) is 4.5 cores at the normal load and 8.8 in the burst, estimated on Zen 5.
The archive adds 1 CPU second for each GB in the log and 3 for the index, or 0.35 and 1.05 cores in the burst.

| | Normal | Burst | After |
|---|--:|--:|--:|
| Time to save the offered log at the measured rate; the least that the schedule allows, s | 4.5; 4.5 | 36; 30 | 4.5; 4.5 |
| Read p50; p99, ms | 0.14; 2.9 | 0.82; 11.8 | 0.24; 5.4 |
| Reads that waited over 1 ms for their position; for a core | 0.8%; 0.5% | 11%; 7.6% | 3.7%; 3.0% |
| Workers' cores: busy; in the run queue | 8.9; 0.53 | 15.8; 0.76 | 12.5 |
| Snapshots and the main thread: running; in the run queue | 0.30; 0.31 | 0.44; 0.41 | |
| The index and the file threads: running; in the run queue | 0.24; 1.34 | 0.31; 2.35 | |
| Log cores, of five and a shared one: network, peers, fan-out, writer, replies | 2.0 | 3.3 | |
| Log cores for uploads and the archive's checks | 0.33 | 1.0 | |
| Load threads' cores, of ten | 7.8 | 8.6 | 8.0 |

All workers are full in the burst, so there is no tail of workers. Busy time is wall time, so it includes the 0.76 cores for which they were preempted.
At the normal load, the workers poll for six cores' time while the index waits, and its preemptions make the tail of reads.

## With yielding background threads and concurrent uploads

26a2be48 and bf1ac424 alternate on Zen 3 at `--scale 0.65 --data-scale 0.001625`. Each run of bf1ac424 is followed by one with `--no-archive`.
The host withheld up to 28% of the CPU time, so **only one run of nine is not void.** That one holds.

| Commit | Steal | Read p99, normal; burst, ms | Saved of 227 MB/s | Slow seconds of 38 | Failed reads | Busy cores in the burst | Uploads' cores | All archived after, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 26a2be48 | 2.5% | 2.6; 32 | 227 | 31 | 0 | 14.2 | 1.53 | 29 |
| bf1ac424 | 28% | 68; 449 | 158 | 38 | 83,605 | 12.1 | 0.23 | 5.0 |
| The same, no archive | 25% | 12; 297 | 176 | 38 | 27,819 | 12.0 | | |
| 26a2be48 | 24% | 21; 160 | 163 | 38 | 526 | 12.6 | 0.72 | 16 |
| **bf1ac424** | 0.05% | 0.43; 2.2 | 227 | 0 | 0 | 12.8 | 0.23 | 5.1 |
| The same, no archive | 27% | 21; 134 | 227 | 38 | 0 | 11.5 | | |
| 26a2be48 | 28% | 63; 155 | 206 | 38 | 0 | 11.7 | 0.69 | 23 |
| bf1ac424 | 16% | 15; 24 | 227 | 38 | 0 | 12.9 | 0.23 | 5.1 |
| The same, no archive | 15% | 6.2; 13 | 227 | 35 | 0 | 11.8 | | |

In the valid run, the median worker was 67% busy in the burst, and the 90th percentile and the last one 74%. Snapshots took 0.30 cores, and the index with the file threads 0.44.
The index grew by 84 MB/s at the normal load and by 32 in the burst: one thread gets only one worker's idle time.

## With the cheaper index on every server

The same series with 23646b75. **Two runs of nine are not void:** that of 23646b75 holds, and that of 26a2be48 does not. No read failed, and all log was saved without pushback.

| Commit | Steal | Read p99, normal; burst; after, ms | Commit p99 in the burst, ms | Slow seconds of 38 | Busy cores in the burst | Uploads' cores | All archived after, s | Index in the burst, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 26a2be48 | 2.6% | 2.3; 24; 2.8 | 132 | 28 | 13.8 | 0.86 | 28 | 11 |
| **23646b75** | 0.10% | 0.59; 2.3; 0.56 | 7.2 | 0 | 14.7 | 0.24 | 5.1 | 216 |
| The same, no archive | 12% | 6.2; 13; 5.6 | 39 | 36 | 12.8 | | | |
| 26a2be48 | 4.8% | 2.1; 5.4; 3.2 | 16 | 23 | 13.3 | 0.86 | 14 | 18 |
| 23646b75 | 3.0% | 0.47; 5.0; 1.9 | 18 | 10 | 14.8 | 0.24 | 5.1 | 173 |
| The same, no archive | 1.9% | 0.91; 2.6; 1.3 | 7.3 | 3 | 11.8 | | | |
| **26a2be48** | 0.35% | 1.7; 2.8; 1.9 | 8.2 | 1 | 12.7 | 0.90 | 11 | 21 |
| 23646b75 | 1.9% | 1.3; 3.1; 1.4 | 9.0 | 3 | 14.9 | 0.24 | 5.1 | 194 |
| The same, no archive | 0.91% | 0.60; 1.8; 0.60 | 5.7 | 2 | 11.1 | | | |

The two commits' `bench` differ in their reports and in one condition: 10 s for the archive in place of 60. The delay is now taken before a listing, so about a second of its difference may be the measure's.
The index's rate is that of the newest run's end, so it omits gaps before it. Five of the 5.1 s are `upload_interval`.

**Where the time goes**, in the valid run of 23646b75.

| | Normal | Burst | After |
|---|--:|--:|--:|
| Time; the least that the schedule allows, s | 4.5; 4.5 | 30; 30 | 4.5; 4.5 |
| Read p50; p99, ms | 0.11; 0.59 | 0.24; 2.3 | 0.15; 0.56 |
| Reads that waited over 1 ms for their position; for a core | 0.25%; under 0.01% | 2.3%; 0.15% | 0.13%; 0.02% |
| Page server cores that are busy; the limit at this scale, with the index | 7.6; 3.0 | 14.7; 6.4 | 12.4 |
| Busy share of the median worker; the 90th percentile; the last | 28; 31; 35% | 70; 77; 78% | |
| Workers' cores, with polling: running; in the run queue | 12.9; 0.21 | 13.0; 0.48 | |
| Snapshots; the index; the file threads of both, in cores | 0.20; 0.26; 0.25 | 0.30; 0.93; 0.55 | |
| Log cores in all; for uploads and the archive's checks | 1.9; 0.07 | 3.4; 0.33 | 2.1 |
| Load threads' cores | 6.3 | 7.0 | 6.8 |

## At the full rate

26a2be48 and a2b83867 alternate on Zen 3 at `--scale 1`. **None holds, and four are not void.** No read failed.

| Commit | Steal | Read p99, normal; burst; after, ms | Saved, MB/s | Pushback in the burst, s | Slow seconds of 38 | Busy cores, normal; burst | Load threads' cores, normal; burst | All archived after, s | Index in the burst; after, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 26a2be48 | 2.9% | 3.4; 28; 26 | 263 | 12.8 | 34 | 8.6; 15.6 | 7.3; 8.2 | 35 | 10; 13 |
| **a2b83867** | 0.36% | 1.2; 5.6; 3.2 | 324 | 24.4 | 29 | 10.4; 15.9 | 7.9; 8.4 | 5.1 | 34; 218 |
| **26a2be48** | 0.03% | 2.2; 6.0; 2.1 | 349 | 14.0 | 28 | 7.8; 15.8 | 6.7; 8.0 | 26 | 18; 27 |
| **a2b83867** | 0.05% | 0.89; 6.3; 4.3 | 342 | 28.3 | 26 | 10.9; 15.9 | 7.8; 8.2 | 5.1 | 51; 329 |
| **26a2be48** | 0.04% | 2.2; 7.8; 2.0 | 349 | 21.9 | 30 | 8.0; 15.8 | 7.0; 7.7 | 29 | 20; 20 |
| a2b83867 | 1.1% | 3.1; 7.7; 3.3 | 298 | 29.0 | 29 | 11.1; 15.9 | 8.3; 8.6 | 5.1 | 34; 218 |

The archive keeps up, and the normal load's p99 is about half. **But in the valid runs the new code saves 2 to 7% less of the burst, with more pushback, and its p99 after the burst is higher.**
Its workers are 97 to 99% busy, although snapshots, the index and their file threads take only 0.6 to 0.7 cores. The cause is not traced. The suspects are the read path's older cached states and started reads,
which were never timed on this job, the fixes before 66eeb32a, and workers that sleep in place of polling, since the load threads also need a sixth more time at the normal load.

## What stands in the way

- **The log's tail.** In the burst, 15 times as many reads wait for their position as for a core. The three replicas share five CPUs here, and their threads wait 1.0 cores' time for one.
- **The index takes the slack.** With it the servers are busy for 14.7 cores, against 11.1 to 11.8 without an archive. The burst's p99 is 2.3 ms, against 1.8 in the least disturbed run without one, so a quarter is not shown.
- **The full rate.** Zen 3's workers are full. Two shortened runs on Zen 5 [did not hold](../design/store/background-threads.md), and each had an untraced stall of half a second.
- **The hosts.** Of the 30 runs on this page, seven are not void. No series has five valid runs of one commit.
