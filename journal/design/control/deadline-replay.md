# Replay by deadline

## Problem

The first policy (`replay-controller.md`) held the lag at half of the bound, and a 5-minute record age forced nearly the same
replay under any larger bound. Its position cursor also cannot pace the second store, whose replayed position stands still
for a whole pass over dense stripes. [control-laws.md](control-laws.md) has the new laws.

**Nearly every run below is void for latency and pushback.** They ran on 8-core VMs whose hosts withheld 1 to 40% of the CPU
time. Counts are unaffected. Each figure is one run, of the build at that time, unless stated.

## Each mechanism by itself

"8,000 IOPS" is `slow-disk` with that `iops` on each of two one-core servers, with month-end.toml at `--time-scale 0.015`.

| Mechanism | Case | With it | Without it |
|---|---|---|---|
| Backlog: a lag of 85% | month-end at 0.05 and 0.025 | 832,000 images | 1,030,000 (first release) |
| Ingest rate: a start 30 points earlier under a short bound | Highest scale at 8,000 IOPS | 0.0213; 822,000 images in the case above | 0.0181; 811,000 |
| The same, 15 or 50 points earlier | | 0.0206; 0.0213 and 838,000 | |
| Ingest rate: replay continues after a burst | Closed-loop tests of 10 s pulses and a second overload | No pushback | Pushback in both |
| A start at 84-88% instead of 78-85% | A quarter of the full-rate absorb run | 51,000 images, 5.2 bytes written for each log byte | 63,000, 5.5 |
| Early limit when redo needs the core | Closed-loop heavy overload | Lowest write rate over 80% of the final one | 9% |
| Waiting reads: a fifth less pace | 8,000 IOPS at 0.02, three pairs | 209,000-210,000 images | 216,000-220,000. Latency is not resolved. |
| Disk budget up to 1.5 ms | The same, three runs | Peak lag 91, 92, 95% | 93, 94, 96% |
| Spare slots | The same | 530 writes a second | 1,845, and 7 s of pushback |
| Reusing the slots of rewritten stripes | overrun at `--time-scale 0.016` | 14.4 GB of files | 17.6 GB |
| Indexing delays background work by 2 ms | cliff at 240 MB/s, two pairs | p99 602, 635 ms | 582, 696 ms |

The last runs seem limited by the log stream: with smaller records, the same delays came with half-idle workers. The limit on receive lag
allows reads of the newest position 250 to 750 ms.

## Spilling on a disk with few operations

Flat writes of 20 MB/s for 30 s on 150,000 pages, with 9,000 reads a second at 8,000 IOPS, and then 2 MB/s:

| Rule | Surge: saved, p99 in ms | Afterwards |
|---|---|---|
| Always spill | 44%, 367 | **0.2% saved**, p99 375. Reads took every slot of the device. |
| Never spill | 59%, 15 | p99 2.3. But overrun.toml then saved 76% instead of 98%, at a p99 of 124. |
| Slow reads cap the rate of runs; a quarter of a full device for background requests | 61%, 348 | p99 100. A quota gives no warning, and hedged reads and the lost cache sustain the queue. |
| Two images for each run that is read | 55%, 647; 58%, 354 | 164; 178. Images of dense stripes cost too few operations. |
| 1.25 images for each disk read of a client; an eighth of a full device | 47%, 4.2; 57%, 75 | 2.3; 94 |
| That share is off for 2 s in 4 | 47%, 2.4; 48%, 4.5 | 3.5; 2.3 |
| **And a memory limit whose window is the memory's size** | 47%, 2.1; 45%, 5.3 | 6.6; 4.6 |

The last change took `saved_rate_cv` from 0.18-1.55 to 0.13 and 0.15. The rule has a price where the disk is no limit: the last
phase of cliff.toml writes 265,000 images instead of 166,000.

## Highest scale of each policy

Found by bisection at 8,000 IOPS, or at 16,000 that halve in mid-burst. Because of the hosts, a scale counts if it has no pushback, no failed
read and a median under 4 ms. The next scale tried was 3 to 11% higher.

| Bound | Disk | `feedback` | `idle` | `age:0.5` | `age:0.85` |
|---|---|--:|--:|--:|--:|
| 105 GB | Steady | 0.0213 | 0.0217 | 0.0215 | 0.0176 |
| 105 GB | Halved | 0.0215 | 0.0199 (22-40% steal) | 0.0233 | 0.0207 |
| 500 GB | Steady | 0.0617 | 0.0547 | 0.0587 | 0.0605 |
| 500 GB | Halved | 0.0648 or more, for all four | | | |

With 500 GB, clients' reads alone fill the disk. Near 0.055, the four write 58,000, 163,000, 97,000 and 33,000 images. In the last
row their p99s were 11, 255, 313 and 1.5 ms.

## Workloads

| Workload | Steal | Result |
|---|---|---|
| small-overrun | 3, 31, 42% | 100, 58 and 50% saved, no failed read. The pushback fix alone: 46-55% in four runs, at 11-20% steal. |
| cliff | 5.5, 26% | All saved, no failed read, surge p99 21 and 215 ms. `after` has no pushback and a p99 of 3.9 and 5.2. The first version had 0.54 at 0.6% steal. The pushback fix alone saves 71%. |
| cliff at 105 MB/s, all servers paused for 3 s | 1.2% | From 10 s later, no pushback and a p99 of 1.9 ms |
| overrun, `--time-scale 0.016`, one core for each server | 6%, 5% | 98 and 93% saved, `saved_rate_cv` 0.13 and 0.24, p99 4.0 and 4.8 ms, no failed read |
| absorb at 0.1 and 0.015 | 32% | 635,000 pending pages, drained in 22 s |
| overload, `--time-scale 0.05` | 4.7% | 85% saved (`idle`: 75% at 31% steal), `saved_rate_cv` 0.07, p99 3.1 ms, lag 93%, equal shares, no pushback in `after` |
| pulse, a quarter of the pages | 5.7% | 0.7 s of pushback and 18 slow seconds, each with a host stall of 17-60 ms |
| hot-page, the same | 4.6% | Hot page p99 1.05 ms, 3 slow seconds |
| Reference run at half its length, with restart.toml | 6% | No pushback, recovery in 1.35 s, worst second 19 ms |
| The same with 500 GB, a kill at the burst's end, then the other copy paused | 2.3% | Recovery in 0.65 s. Alone, 1.2-3.8 ms for five seconds, and 7.0 with a host stall of 40 ms. |
| The same under a lease | 5.8% | Each copy grows by 2.48 GB for 0.42 GB of log and an estimated 225,000 changed pages: 1.5 bytes for each log byte. Leased p99 2.5 ms. |
| The same with 4-8 KB records | 0.2% | 0.97 GB including the changed pages. Leased p99 0.74 ms. |
| three-bursts, 500 GB | 14% | 1.84 million images: 60,000, 238,000 and 228,000 in the bursts. All saved, 0.4 s of pushback, lag 93%. |
| three-bursts, 105 GB | 23% | 3.13 million images, with 79-100% of each burst saved |
| A quarter of the full-rate run, with TLS | 2.4% | 1.98 million images in 14.4 s, p99 6 ms. 2 s of pushback, when a page's cost rose from 6 to 15 us. |

## Wrong guesses

- That a start at 75% is early enough. The first pass needs more capacity than the steady state, and cost 17% of the load.
- That the record age alone regains headroom. Under the default bound the lag stayed at 85% between pulses.
- That a larger share of the disk for replay ends an overload sooner. It kept reads above the rest of the device.
