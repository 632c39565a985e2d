# The tail of commit latency

## Problem

In the full-rate run, commit p50 was 4.6 ms and each second's p99 10 to 20 ms, although a commit's own steps take under 2 ms.
The leader gets 24,000 appends a second, and used 1.5 cores.

## Causes

| Evidence | Finding |
|---|---|
| A profile of the leader | The largest symbol, 0.18 cores, was one cache miss for each record in the 2 MB table of recent stripes, under the replica's lock. |
| `sched_switch` events | The two network threads put each other to sleep on that lock, 9,000 times a second. A wake-up takes 30 us, and a step 10. |
| The times of every step of all replicas, under pushback | An entry reached its first follower after 0.8 ms, or 4.7 ms at p99. Once, both followers had committed an entry after 5.8 ms and the leader after 12.4: it had taken 300 appends before their acknowledgements. No gap between the leader's steps was over 2 ms, so the host did not stall it. |
| Run-queue delays in that run | A quarter of all wake-ups went to a busy CPU while another was idle, and waited 1.7 ms at p99. The run gives three replicas five CPUs. |

## Options

Each run is 5 s of 350 MB/s and 250,000 reads a second with TLS, on a small database, in the full-rate run's layout on Zen 5.
`a / b` are two runs, and a star marks a void one.

| Change | Commit p50, ms | p99, ms | Cores of all replicas |
|---|---|---|---|
| None | 3.7 / 4.0 | 22 / 14 | 2.9 / 3.1 |
| **Stage 128 records, and overlap their misses** | 2.0 / 2.4 | 7.7 / 8.8 | 3.1 / 3.1 |
| And spin for the lock for 50 us | 2.3* / 2.5* | 7.4* / 8.4* | 3.3 / 3.2 |
| And instead let the lock's holder take the other thread's appends | 2.5* | 11* | 3.1 |
| And instead one network thread | 13 | 129 | 2.4 |

In a second series, other processes took up to 6 cores, and most during the first run of each row. All rows have the staging.

| Change | Commit p50, ms | p99, ms | Cores |
|---|---|---|---|
| None | 27 / 2.5 | 253 / 14 | 2.6 / 2.9 |
| One network thread, one for the other replicas, and spinning | 3.0 / 3.3 | 24 / 55 | 2.9 / 2.9 |
| The same, with the fan-out on the second thread | 3.2* / 2.1 | 14* / 11 | 2.9 / 3.0 |
| And it writes the replies itself | 3.5* / 2.1* | 47* / 8.4* | 2.9 / 3.0 |
| And four entries in flight, and a poll of the sockets every 8 tasks | 3.9* / 1.8 | 174* / 9.0 | 3.0 / 3.0 |
| **Two network threads, one for the other replicas, spinning, and that poll** | 125* / 1.8 | 317* / 5.9 | 2.9 / 3.2 |

The choice rests on one clean run, whose last four seconds had 4.4 to 4.7 ms, and on the traces. Its three parts were not measured by
themselves. It saves no CPU. A single thread for clients is nearly full at this rate, so it needs long to drain any stall.
[The full-rate runs](../../measurements/full-rate-runs.md) have the result.

## Wrong guess

That validation had to leave the lock. It depends on the log's tail for PostgreSQL, and its cost was the table's misses.

## The log on five shared CPUs

Below saturation on Zen 3, 3 to 12% of reads wait over 1 ms for their position, and the three replicas use 3.6 to 3.9 of their five CPUs.
With nine CPUs, at half of the load, 0.5 to 2.6% wait. The leader needs 1.1 to 1.4 cores even at 40 MB/s, for 24,000 appends a second.
One run each at `--scale 0.75`, on a busy host, so all but one are void:

| Variant | Steal | Log cores | Reads a second that waited for their position | Commit p50, ms |
|---|---|---|---|---|
| None | 6.6, 2.1% | 3.7, 3.9 | 15,700; 22,400 | 561, 12 |
| The fan-out on its own thread | 0.9% | 3.8 | 20,800 | 7.8 |
| And time slices of 100 or 500 us for the commit path | 4.7, 3.3, 4.3% | 3.6, 3.7, 3.7 | 14,300; 17,200; 13,000 | 422, 21, 103 |
| The leader's network threads sleep 100 us before they park | 1.6% | 3.9 | 22,200 | 8.4 |
| The same with short slices; with 250 us | 3.7; 1.5% | 3.7; 3.7 | 18,500; 18,000 | 16; 5.9 |
| 100 us, and one network thread | 0.3% | 3.6 | 5,000 | 6.9 |

None was kept. Short slices always had more steal than the run beside them. The last row deserves another trial, but its one thread is nearly full.

A profile showed that the timer task built the replica's whole status, under its lock, at each wake-up: an estimated 0.08 cores. It now does so only
at ticks. That gain is not resolved, and **the log uses 12 to 15% more CPU than in 0.2.0**, for a lower commit p99.

## One thread for each stage

### Method and floor

```sh
log_throughput --program SURGEPAGE --tls --shared-cores 5 --rate 350 --batch-records 112 --warmup-seconds 1 --seconds 4
```

This is the log of the full-rate run alone, on 12 CPUs of a 2.1 GHz Intel Xeon VM whose other 20 were busy. It uses as much CPU as in that run: 3.1 to 3.2 cores
against 3.17. Run-queue time is the sum over the replicas' threads, from `schedstat`. Variants alternated, and builds had no LTO unless they are called releases.

| Cores in a full-rate run of 1770c04f | Leader | Both followers |
|---|--:|--:|
| Kernel: sockets, files in memory, wake-ups | 0.55 | 0.60 |
| AES-GCM | 0.13 | 0.17 |
| Splitting, hashing and routing records | 0.11 | 0.29 |
| Copies and zeroing | 0.06 | 0.20 |
| CRC-32C | 0.06 | 0.08 |
| Spinning for the replica, with its clock | 0.13 | 0.03 |
| Tokio, admission and the rest, in symbols under 0.015 | 0.44 | 0.26 |

The protocol fixes the first two rows. With one checksum, one split and one copy of each byte on each replica, the estimated floor is 1.7 cores.

### Threads

| Three runs each | Cores | Run-queue time, cores | Commit p99, ms | Acknowledgement to subscriber p99, ms |
|---|---|---|---|---|
| 1770c04f | 3.25, 3.19, 3.21 | 0.71, 0.65, 0.60 | 17, 3.8, 4.0 | 1.7, 2.9, 2.9 |
| Cheaper routing and hashing, as below | 3.20, 3.21, 3.09 | 0.59, 0.64, 0.48 | 4.2, 3.9, 2.7 | 2.2, 2.2, 3.3 |
| **And one network thread** | 2.87, 2.89, 2.80 | 0.12, 0.13, 0.11 | 3.4, 5.8, 3.1 | 0.8, 1.1, 1.7 |
| And the committing thread writes the replies, with a fan-out thread | 2.81, 2.93, 2.77 | 0.28, 0.26, 0.24 | 2.8, 3.7, 3.6 | 1.9, 16, 3.1 |
| The same, with the fan-out on the peers' thread | 2.81, 2.84, 2.76 | 0.14, 0.13, 0.12 | 4.0, 3.4, 4.9 | 1.9, 4.7, 10 |

Two network threads woke each other for every burst of tasks, and then spun for the same lock. One thread is almost always running, so it keeps its CPU.
Replies from the peers' thread gave the worst delivery times, so that thread writes them only if those of the previous commit are still waiting.
The live fan-out and catch-up got their own threads, since they would otherwise take turns on one. Clusters of over 100 workers keep their network threads.

On Zen 3, that cut the full-rate run's log from 4.2 to 3.6 cores, and halved the reads that waited for their position. But the one network thread was 87 to 93% busy, and
commit p99 rose from 9.6 to 12 ms, or to 477 ms with 2.6% steal. So a commit's replies, a fifth of its work, moved to a thread of their own:

| Replies, on Intel | Cores | Run-queue time, cores | Commit p99, ms | To subscriber p99, ms |
|---|---|---|---|---|
| On the network thread | 2.76, 2.73, 2.71 | 0.14, 0.10, 0.11 | 3.2, 2.9, 2.6 | 6.5, 3.0, 2.9 |
| **On their own** | 2.73, 2.71, 2.73 | 0.18, 0.18, 0.20 | 2.4, 2.5, 2.8 | 2.1, 1.0, 1.3 |

### Work for each record

These gains are smaller than the variation between runs, so they are from one profile of each build.

| Change | Cores before | After |
|---|--:|--:|
| Routing hashes a file once, prefetches the batch and copies payloads at a constant size. A frame is encoded in place. | 0.33 | 0.21 |
| The estimate of index growth mixes a hash once instead of three times | 0.047 | 0.025 |
| An entry's checksum is combined from those of its batches, on the leader | 0.059 | 0.02 |
| The same on the followers | 0.048 | 0.031 |

Failed: a prefetch for each record in the table of recent stripes only moved the stall to that instruction. Huge pages for that table and for
[the conditions'](conditional-commits.md) saved 481, 522 and 504 MB/s, against 506, 464 and 499 with the same build and huge pages disabled.

### Result

| Release builds, alternating | Cores | Run-queue time, cores | Commit p50; p99, ms | To subscriber p50; p99, ms |
|---|---|---|---|---|
| 1770c04f | 3.18, 3.04, 3.40 | 0.57, 0.43, 0.83 | 1.5; 3.2, 2.7, 3.8 | 0.23; 1.4, 0.9, 2.1 |
| 4b2f7c06 | 2.81, 2.86, 3.20 | 0.20, 0.20, 0.54 | 1.5; 2.6, 2.5, 7.3 | 0.18; 1.0, 0.8, 2.7 |

The last run had 2% steal. At saturation, the log saves 622 to 642 MB/s on the five CPUs, where 1770c04f without LTO saved 557. With three cores for each replica, one run each
gave 729 MB/s before the reply thread, and 745 for 1770c04f. A lone writer's commit takes 0.12 ms as before, for 5 to 8% less CPU.

**That is 1.65 times the floor.** The rest is flat: no symbol outside the kernel, the cipher and routing has over 0.05 cores on one replica. At 40 MB/s the log still
needs 1.5 cores, down from 1.7, because 24,000 appends and 1,000 commits a second each cost system calls and wake-ups. Not tried: io_uring for a commit's 24 replies and 8 frames,
and splitting an entry while it is synced.

Wrong guess: that 0.3.0 had added a cost. Under this load 0.2.0 used 3.06 and 3.14 cores, and the release build of 1770c04f 3.03 to 3.06 in its quietest series. So the 12 to 15% above
is not in the path of appends and frames on this CPU, and it was not traced.
