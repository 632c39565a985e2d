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
