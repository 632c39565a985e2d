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
