# Replay in an overrun, and a disk with a quota

Unless stated, runs were on 8-core VMs whose hosts shared their CPUs and disks with other busy VMs. **Nearly all are void**, and the
host decided more of each result than the build did. Counts are reliable. The disks had 24 GB, so `overrun.toml` ran at `--time-scale 0.02`,
mostly with the memory for each core halved to keep its proportion. No run had a wrong page or a lost record.

## Problem

`overrun.toml` saved 68%, at a p99 of 4.9 ms and a `saved_rate_cv` of 0.57. A trace of each worker's samples showed four causes.

1. The first pass over the pages began at 25% of the bound, when memory was full. It must end within the bound, so it needs more pace than later ones.
2. The read guard took a fifth off the pace whenever 1% of reads waited 1 ms, which replay's own queue causes. The pace then climbed from
   13,000 to 23,000 images a second for each worker. In `month-end.toml` it held the lag at 89%, where replay is unpaced and the disk queue deeper.
3. The writer limit followed each second's disk speed, and after a stall grew by only 15% a second.
4. After 10 to 20 s of writing about 700 MB/s, the whole device stopped for 2-4 ms after each 8 MB (block trace). We take that for the host's
   limit on dirty pages. One request in flight is enough to reach it, so the delay-based window cannot avoid it.

The store is near its floor here. Of a worker's 150 MB/s of writes, 113 are images, 19 the journal and 9 spills.

## Changes

| Change | Case | Before | After |
|---|---|---|---|
| Start when memory's growth predicts an overrun (at 11% of the bound); no deferral | Peak pace, with all log saved | 23,000 | 17,000 |
| The same, and the longer filter of the writer limit | `--scale 0.14`, two alternating pairs: saved | 64, 66% | 71, 78% |
| | `saved_rate_cv` | 0.19, 0.27 | 0.23, 0.21 |
| No deferral | `month-end.toml` at 0.05: reads that waited 1 ms for the disk | 27,000-36,000 | 5,000-7,000 |
| | Images in the burst | 826,000 | 854,000-864,000 |
| A margin that falls to 1 | The same | 854,000-864,000 | 848,000-849,000 |
| Late reads limit replay while writers are slowed | Simulated quota: late reads | 2.9% | Under 0.5%, for over 85% of the rate |
| | Two real runs, 0.4% steal: p99 of a second, before and after it starts | 5-6 ms | About 2 ms |
| Writers get at least 75% of what replay sustains | Simulated stall of 6 s: pushback afterwards | Over 3 s | Under 3 s |
| The ingest rate follows the saved position | Simulated restart at 1 MB/s | 1.8 MB/s | 1.0 |
| Spilling on a core that is 70% busy | `cliff.toml` at 200 MB/s, three pairs: images | 230,000, 261,000, 292,000 | 187,000, 232,000, 260,000 |
| | Saved (steal) | 66, 83, 90% (5.6, 1.8, 0.3%) | 65, 82, 89% (7.5, 10, 1.9%) |

A third run of the old build at 0.14 saved 74%, so that gain is not resolved. The filter's gain by itself was not measured.

## Every run of overrun.toml at 0.1

Each entry is steal in %: saved in %, p99 in ms, `saved_rate_cv`.

| Build | Runs |
|---|---|
| Before | 1.0: 100, 6.6, 0.15. 1.1: 100, 4.2, 0.06. 1.5: 96, 4.1, 0.17. 2.8: 80, 240, 0.55. 3.4: 76, 12, 0.23. 4.0: 70, 142, 0.43. 15: 82, 144, 0.45 (at `--time-scale 0.016`) |
| Early start | 0.9: 81, 6.8, 0.20. 3.0: 94, 89, 0.28. 3.3: 88, 10, 0.20. 4.2: 96, 20, 0.26 (**8 failed reads**) |
| A limit that starts at once | 0.4: 97, 2.5, 0.07. 0.5: 85, 5.1, 0.10. 2.2: 81, 98, 0.13 (**30**). 2.5: 100, 9.6, none. 2.7: 93, 7.7, 0.17. 6.0: 77, 21, 0.30 |
| After 1 s, at 92% | 0.8: 86, 782, 0.51 (**8,228**). 1.1: 92, 5.1, 0.28. 2.3: 81, 87, 0.33. 3.3: 100, 14, 0.18. 9.4: 70, 18, 0.54 |
| After 0.4 s, down to 55% | 0.6: 82, 13, 0.41. 1.6: 74, 9.9, 0.46. 2.1: 66, 268, 0.49 (**3,004**) |
| Final | 3.1: 78, 11, 0.23. 3.9: 71, 11, 0.21. 3.9: 92, 5.6, 0.35. 5.1: 87, 39, 0.47. 5.7: 88, 7.9, 0.35. 8.5: 97, 6.7, 0.16. 9.5: 76, 31, 0.39. 11: 70, failed, 0.89 (**10,995**) |

One run at `--time-scale 0.05` on another VM, at e7025bb, had 5.7% steal and saved 52%, at 8.5 ms and 0.31. From its 42nd second every
second had a host stall of 20-40 ms. So **the final build has not been shown to meet the targets**.

The limit that starts at once took a stall's rate for the quota, and in the simulator held writers at a fifth long afterwards. The floor of 55%
held them at 15 MB/s on a disk that had recovered. The final one starts halfway between the achieved rate and the pace, has a floor of 70%,
and ignores late reads while the disk is mostly idle.

The failed reads came with host stalls of 60-180 ms in a row. In one traced case the device served fewer operations than the clients alone asked
for, for 0.75 s, while replay wrote nothing. Reads then outlived the 1 s of `history` that `bench` sets. Workers also block in `io_uring_enter`
once the device's 256 tags are taken, which stops their cache hits too. That is not fixed. Over all scales, reads failed in 5 of 29 runs
with the changes and in none of 11 without. That may be chance, but a regression is not excluded.

## Policies

`month-end.toml --time-scale 0.015` on two one-core servers with `slow-disk` at 8,000 IOPS, or 16,000 that halve at 13 minutes. A scale counts if it
has no pushback, no failed read and a p99 inside the servers under 10 ms. A failure with over 6% steal (10% with 500 GB) was run once more. Steps are 4%.

| Bound | Disk | `feedback` | `idle` | `age:0.5` | `age:0.85` |
|---|---|--:|--:|--:|--:|
| 105 GB | Steady | 0.0221 | 0.0231 | 0.0221 | 0.0170 |
| 105 GB | Halved | 0.0221 | 0.0241 | 0.0241 | 0.0221 (15% steal at the next step) |
| 500 GB | Both | 0.0685, the highest tried, for all four | | | |

At 0.0212 on the halved disk they write 228,000, 661,000, 269,000 and 221,000 images. At 0.0685 they write 59,000, 288,000, 91,000 and 42,000.

## Beside 2a70dea

`--time-scale 0.0125 --cores-per-server 2`, alternating, one run each: steal in %, saved in %, p99 in ms (inside the servers).

| Bound | Scale | 2a70dea | New |
|---|---|---|---|
| 105 GB | 0.06 | 0.7: 100, 2.2 (1.2) | 3.8: 100, 3.9 (1.8) |
| | 0.08 | 3.6: 100, 5.3 (1.9) | 1.9: 100, 6.9 (1.8) |
| | 0.1 | 3.4: 92, 12 (5.3) | 7.6: 81, 12 (3.8) |
| | 0.12 | 19: 67, 180 (164) | 2.1: 97, 4.7 (2.9) |
| 500 GB | 0.05 | 2.2: 100, 2.6 (1.5) | 1.9: 100, 2.2 (0.8) |
| | 0.1 | 18: 100, 12 (7.6) | 0.7: 100, 4.9 (1.1) |
| | 0.15 | 0.7: 100, 5,262 failed reads | 0.9: 100, 6.5 (1.7) |
| | 0.2 | 1.1: 93, 6,921 failed reads | 0.8: 100, 11 (1.8) |

With 105 GB the new build needs 15-18% fewer images and 14-16% fewer disk reads, so about 1.2 times the scale is what it can reach.

## Other workloads

| Workload | Steal | Result |
|---|---|---|
| `overload.toml`, before and after | 2.5, 4.9% | 81 and 78% saved, `saved_rate_cv` 0.10 and 0.175. `idle` saved 87% at 3.3% steal, and 80% at 8.8% |
| `three-bursts.toml`, 105 GB, before and after | 7.6, 2.0% | 3.7 and 35 s of pushback, near the disk's limit. Not traced |
| `cliff.toml` at 105 MB/s with a 3 s pause, before | 1.8, 1.4% | One run was clean 5 s later. The other still had pushback and slow seconds after 10 s, with host stalls of 10-20 ms |

## Wrong guesses

- That the device's stalls came from the growth of the image files. They did not coincide with it.
- That stripes should be replayed whole from 20 pending pages instead of 24. Writes got no longer.
- That the CPU rule for spilling would end the pushback in `cliff.toml`. Indexing and copies fill that core.

## An earlier reaction to a disk's quota

A device with a quota gives no sign before it stalls, so replay finds the limit by late reads. We tried to shorten that in the model of
`reads_are_on_time_in_every_second_of_an_overload_of_a_disk_with_a_quota`. Each row includes those above it. None was kept, and the test remains an expected failure.

| The limit on replay starts | Seconds of 30 with at least 1% of late reads | Other tests |
|---|--:|---|
| As shipped | 11 | |
| At the first late read, without the wait of 0.4 s | 10 | `pushback_ends_soon_after_a_disk_stall` fails. |
| Also while writers are not slowed, and whatever the disk's load | 29 | Stalls that replay does not cause stop writers on eight servers. |
| At 72% of the recent rate instead of 90% | 29 | The same. |

The first seven slow seconds precede pushback: replay then needs more than the quota to keep its lag. A limit that starts there takes its rate from the device's burst,
which is above the quota, so it ends as useless. The later ones are probes, without which a disk that has recovered would keep its old limit.
