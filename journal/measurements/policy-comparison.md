# Comparing the replay policies

**Problem.** The first comparison, which follows below, ran each policy in turn on shared 8-core VMs. The host's load changed
between runs by more than the policies differ, so it showed each policy's best run. It was also too long for the manual.

| Option | Time for one round | Outcome |
|---|---|---|
| In turn, on a real disk | About 40 minutes, estimated | Each policy meets a different host load |
| Side by side, on one real disk | 5 minutes | Not run: 14 page servers would share one device, so `idle` would slow the others |
| Side by side in memory, and one workload in turn on the disk | 5 minutes | Chosen. The result is at the end of this file |

The slow disk needs the real device, because the inline engine of tmpfs has no background window.

Four rounds ran on three 32-core VMs. One was discarded: its CPUs waited 689 s for the host, against 9 to 45 s in the others, and its
clients issued month-end's reads 0.2 to 1.2 s late at p99, under every policy.

In memory, `idle` has a p99 0.14 to 0.24 ms lower than `feedback` on four workloads. An untested guess is that its busier core
sleeps less often, and so saves wake-ups. Polling for longer would cost every deployment CPU, so nothing was changed.

The pulse sweep separates `weighted` from `feedback` from about `--scale 0.03`. At 0.037, on the contended VM, `weighted` had a p99 of
5 to 101 ms at periods of 1 s and more, and `feedback` 1.1 to 1.8.

# The first comparison

This is the code of release 0.1.0 and earlier. Times are in ms.

## The default policy

On an idle 32-core AMD EPYC VM with a virtual disk and the archive, one run each:

```sh
surgepage bench workloads/NAME.toml --scale 0.02 --time-scale 0.1 --page-servers 2 --cores-per-server 1 --output out
```

| Workload | Result |
|---|---|
| hot-page | Holds. Hot page read p99 is 1.2, and the worst window 1.0. With `lazy`, on 8 cores, 5% of the `read` phase's reads time out. |
| hot-page-cheap | Holds. Hot page read p99 is 1.0. |
| pulse | Holds in both of two runs, with no pushback and a read p99 of 0.9 and 1.3. The worst windows are 4.5, from disk waits after the preload, and 2.8. |
| overload | In two runs, read p99 is 1.1 and 1.7, and 8 and 2 of 180 windows are above 4, the worst at 29. Writers save 5.5 and 5.2 of 7 MB/s in equal shares, with a `saved_rate_cv` of 0.08 and 0.06. The lag peaks at 87% of the bound, memory stays within 1%, and `after` has no pushback. |

## Pulse periods

Read p99, and the worst window in brackets, on one 8-core VM. The workload is pulse-sweep.toml with
`pages = 90_000_000`, at `--scale 0.025 --time-scale 0.1 --data-scale 0.002`. The runs alternated.

| Period | 100 ms | 200 ms | 420 ms | 1 s | 3 s | 10 s | Pushback |
|---|--:|--:|--:|--:|--:|--:|--:|
| `feedback` | 1.5 (2.6) | 1.5 (2.2) | 1.5 (3.4) | 1.9 (3.1) | 1.6 (2.1) | 1.1 (1.3) | none |
| `feedback` | 1.2 (2.0) | 1.5 (2.4) | 1.3 (2.7) | 1.5 (5.4) | 1.3 (2.8) | 1.3 (2.1) | 4.4 s |
| `weighted` | 2.3 (3.8) | 3.1 (9.0) | 2.4 (4.6) | 6.9 (20) | 22 (99) | 229 (487) | 0.4 s |
| `weighted` | 2.0 (2.9) | 2.0 (2.7) | 4.9 (25) | 6.2 (29) | 6.9 (80) | 2.7 (9.3) | none |

All the pushback was at the 10 s period, where one pulse is larger than the whole bound.

## All policies

The policies of a workload ran in turn on the same 8-core AMD EPYC VM, with a virtual disk and the
archive. Overload used two VMs. The command is the one above, with `--policy` and these changes:

| Workload | Changes |
|---|---|
| hot-page | `pages = 90_000_000` |
| overload | `--time-scale 0.04` |
| pulse | `pages = 90_000_000`, `--time-scale 0.025 --data-scale 0.002` |
| month-end, uniform-writes, scans | `--scale 0.03 --time-scale 0.025` |
| month-end, slow disk | `--time-scale 0.025 --faults faults/slow-page-disks.toml`, with the fault as long as the run |
| small-memory, slow disk | `--time-scale 0.05 --data-scale 0.002`, and the same fault |
| moving-hot-set | `--scale 0.025 --time-scale 0.025` |
| image-heavy | `--scale 0.04 --time-scale 0.025` |

The hosts were shared. Under `feedback`, `idle` and `age` alike, read p99 was about 1 ms plus 2.5
times the load generator's own send delay p99, so the table gives that delay. Each row is the run
with the lowest p99 in its worst phase, and "failed" means that over 1% of those reads failed. Saved
rate and page server CPU are means over the run. In this table and the previous one, `guard` fell to
0.4 instead of 0.7, which adds up to 7 points to the lag of `feedback`.

| Workload | Policy | Runs | Send delay | p99 (worst run) | Worst window | Peak lag | Saved MB/s | CPU | Images, 1000 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| hot-page | `feedback` | 3 | 0.1 | 1.0 (7.6) | 1.1 | 24% | 6.99 | 40% | 255 |
|  | `idle` | 3 | 0.1 | 1.2 (8.4) | 1.4 | 1% | 6.99 | 48% | 1,497 |
|  | `age` | 3 | 0.1 | 1.0 (4.0) | 1.4 | 51% | 6.99 | 37% | 131 |
|  | `lazy` | 2 | 0.1 | failed | failed | 79% | 6.99 | 60% | 2 |
|  | `eager` | 2 | 0.3 | 2.9 (6.8) | 3.9 | 1% | 6.99 | 58% | 1,486 |
|  | `fixed:0.2` | 1 | 0.2 | 1.8 | 7.6 | 1% | 6.99 | 51% | 1,478 |
|  | `weighted` | 1 | 0.3 | 1.6 | 2.9 | 14% | 6.99 | 50% | 486 |
| overload | `feedback` | 5 | 0.2 | 1.1 (7.8) | 3.2 | 79% | 4.77 | 92% | 1,307 |
|  | `idle` | 3 | 0.5 | 1.8 (7.0) | 3.2 | 90% | 5.06 | 95% | 1,497 |
|  | `age` | 3 | 1.0 | 3.3 (5.1) | 3.7 | 93% | 4.11 | 90% | 1,008 |
|  | `lazy` | 1 | 0.9 | failed | failed | 98% | 3.57 | 88% | 694 |
|  | `eager` | 1 | 0.6 | failed | failed | 32% | 3.99 | 93% | 1,752 |
|  | `fixed:0.3` | 1 | 0.3 | 5.3 | 35 | 92% | 3.67 | 86% | 947 |
|  | `weighted` | 1 | 0.5 | 83 | 336 | 90% | 4.90 | 90% | 1,213 |
| pulse | `feedback` | 3 | 0.1 | 1.5 (5.4) | 2.8 | 71% | 4.88 | 69% | 384 |
|  | `idle` | 3 | 0.4 | 2.0 (4.4) | 4.1 | 26% | 4.88 | 74% | 722 |
|  | `age` | 2 | 0.4 | 1.7 (3.9) | 2.8 | 59% | 4.88 | 69% | 363 |
|  | `lazy` | 1 | 0.7 | 5.2 | 11 | 89% | 4.88 | 70% | 269 |
|  | `eager` | 1 | 0.7 | 281 | 614 | 29% | 4.88 | 78% | 688 |
|  | `fixed:0.2` | 1 | 0.4 | 2.9 | 4.7 | 56% | 4.88 | 75% | 478 |
|  | `weighted` | 1 | 0.6 | 6.0 | 12 | 59% | 4.88 | 75% | 407 |
| month-end | `feedback` | 3 | 0.1 | 1.0 (3.0) | 4.3 | 59% | 8.37 | 37% | 707 |
|  | `idle` | 3 | 0.1 | 1.1 (2.1) | 2.4 | 4% | 8.37 | 48% | 3,093 |
|  | `age` | 3 | 0.1 | 1.1 (3.0) | 1.6 | 53% | 8.37 | 39% | 660 |
|  | `lazy` | 2 | 0.1 | 0.9 (1.6) | 1.2 | 78% | 8.37 | 33% | 548 |
|  | `eager` | 1 | 0.3 | 2.7 | 67 | 5% | 8.37 | 56% | 2,713 |
|  | `fixed:0.2` | 1 | 0.1 | 1.4 | 2.3 | 3% | 8.37 | 49% | 3,124 |
|  | `weighted` | 1 | 0.6 | 2.3 | 4.6 | 27% | 8.37 | 49% | 1,218 |
| month-end, slow disk | `feedback` | 3 | 0.1 | 2.8 (3.0) | 16 | 67% | 5.58 | 34% | 452 |
|  | `idle` | 3 | 0.1 | 3.0 (3.3) | 3.4 | 9% | 5.58 | 41% | 1,543 |
|  | `age` | 3 | 0.1 | 2.9 (3.2) | 3.3 | 56% | 5.58 | 35% | 448 |
|  | `lazy` | 2 | 0.2 | 2.8 (3.1) | 3.4 | 81% | 5.58 | 34% | 371 |
|  | `eager` | 2 | 0.3 | 3.6 (4.4) | 4.0 | 23% | 5.58 | 38% | 936 |
|  | `fixed:0.2` | 1 | 0.1 | 3.4 | 4.4 | 19% | 5.58 | 37% | 1,042 |
|  | `weighted` | 1 | 0.1 | 3.2 | 5.4 | 32% | 5.58 | 36% | 660 |
| small-memory, slow disk | `feedback` | 4 | 0.4 | 3.1 (6.0) | 3.9 | 12% | 7.02 | 30% | 330 |
|  | `idle` | 3 | 1.0 | 4.5 (19) | 6.4 | 14% | 7.02 | 34% | 388 |
|  | `age` | 3 | 1.0 | 7.5 (31) | 10 | 52% | 7.02 | 31% | 79 |
|  | `lazy` | 2 | 1.1 | 132 (140) | 391 | 52% | 7.02 | 30% | 1 |
|  | `eager` | 2 | 0.8 | 4.3 (5.2) | 7.2 | 14% | 7.02 | 33% | 342 |
|  | `fixed:0.2` | 1 | 1.0 | 5.2 | 7.0 | 26% | 7.02 | 33% | 253 |
|  | `weighted` | 2 | 0.6 | 5.7 (11) | 7.9 | 33% | 7.02 | 30% | 172 |
| moving-hot-set | `feedback` | 5 | 0.1 | 1.6 (15) | 2.4 | 72% | 8.76 | 80% | 335 |
|  | `idle` | 5 | 0.3 | 1.7 (2.7) | 2.1 | 13% | 8.76 | 90% | 854 |
|  | `age` | 5 | 0.1 | 1.4 (2.6) | 1.7 | 56% | 8.76 | 76% | 364 |
|  | `lazy` | 2 | 0.1 | 4.0 (46) | 6.4 | 88% | 8.76 | 78% | 256 |
|  | `eager` | 2 | 0.1 | 1,630 (failed) | failed | 17% | 8.76 | 90% | 1,294 |
|  | `fixed:0.2` | 1 | 0.5 | 42 | 103 | 64% | 8.76 | 84% | 407 |
|  | `weighted` | 2 | 0.1 | 18 (failed) | 41 | 57% | 8.76 | 83% | 377 |
| uniform-writes | `feedback` | 5 | 0.1 | 1.1 (16) | 1.3 | 44% | 4.56 | 45% | 502 |
|  | `idle` | 5 | 0.1 | 1.0 (2.4) | 1.1 | 13% | 4.56 | 51% | 982 |
|  | `age` | 5 | 0.0 | 0.8 (2.7) | 0.9 | 52% | 4.56 | 34% | 380 |
|  | `lazy` | 2 | 0.1 | 0.9 (1.0) | 1.0 | 79% | 4.56 | 34% | 255 |
|  | `eager` | 2 | 0.1 | 1.3 (1.4) | 2.1 | 25% | 4.56 | 54% | 795 |
|  | `fixed:0.2` | 1 | 0.1 | 1.3 | 1.7 | 21% | 4.56 | 52% | 861 |
|  | `weighted` | 2 | 0.1 | 1.4 (2.1) | 2.4 | 37% | 4.56 | 51% | 581 |
| image-heavy | `feedback` | 5 | 0.1 | 1.0 (3.3) | 2.1 | 56% | 13.97 | 44% | 276 |
|  | `idle` | 4 | 0.1 | 1.0 (2.0) | 1.1 | 4% | 13.97 | 53% | 1,047 |
|  | `age` | 4 | 0.1 | 1.0 (2.5) | 1.5 | 53% | 13.97 | 40% | 276 |
|  | `lazy` | 2 | 0.1 | 0.9 (1.0) | 1.4 | 78% | 13.97 | 38% | 209 |
|  | `eager` | 2 | 0.2 | 1.6 (3.9) | 2.4 | 5% | 13.97 | 55% | 877 |
|  | `fixed:0.2` | 1 | 0.1 | 1.5 | 1.8 | 5% | 13.97 | 55% | 885 |
|  | `weighted` | 2 | 0.4 | 2.0 (2.2) | 10 | 16% | 13.97 | 53% | 506 |
| scans | `feedback` | 5 | 0.1 | 1.7 (9.2) | 2.8 | 63% | 8.93 | 44% | 284 |
|  | `idle` | 5 | 0.3 | 1.6 (5.3) | 2.8 | 5% | 8.93 | 61% | 1,160 |
|  | `age` | 4 | 0.3 | 2.1 (4.4) | 4.4 | 55% | 8.93 | 45% | 288 |
|  | `lazy` | 2 | 0.3 | 1.9 (6.5) | 4.0 | 78% | 8.93 | 45% | 223 |
|  | `eager` | 2 | 0.2 | 2.3 (6.8) | 2.8 | 7% | 8.93 | 61% | 896 |
|  | `fixed:0.2` | 1 | 1.5 | 6.2 | 8.6 | 27% | 8.93 | 58% | 528 |
|  | `weighted` | 2 | 0.4 | 3.0 (6.7) | 16 | 34% | 8.93 | 52% | 474 |

- **Latency.** `feedback` has the lowest p99, or is within 10% of it, in eight of the ten cases.
  Runs of one policy differ by more than that, and its lead on overload and pulse is host noise. On
  small-memory, `age` and `lazy` let records leave memory, and reads pay for it.
- **Where baselines win.** `age` is lower by 0.2 ms on moving-hot-set, where two of five `feedback`
  runs also had one window above 25. It is lower by 0.3 ms on uniform-writes, where it writes a
  quarter fewer images. `idle` keeps the lag lower everywhere.
- **Saved rate.** `feedback` saves all the offered log except on overload. Its best run there saves
  94% of the best baseline's.
- **Images.** In the `normal` phase of month-end, `feedback` writes 7,000 and `idle` 55,000.

## Results of the first release

That `feedback` policy held the lag at half of the bound. `../design/control/deadline-replay.md` has its successor.

Times are in ms. No run had a wrong page or a lost record.

### The default policy

On a separate 32-core AMD EPYC VM with a virtual disk and the archive, one run each:

```sh
surgepage bench workloads/NAME.toml --scale 0.02 --time-scale 0.1 --page-servers 2 --cores-per-server 1 --output out
```

| Workload | Result |
|---|---|
| hot-page | Hot page read p99 is 3.8. **It does not hold:** 2 of 24 windows are above 4, the worst at 5.2. |
| hot-page-cheap | Holds. Hot page read p99 is 1.1, and the worst window 1.7. |
| overload | In the overload, read p99 is 2.5, and writers save 5.7 of 7 MB/s in equal shares with a `saved_rate_cv` of 0.05. The lag peaks at 89% of the bound, memory stays within 2%, and `after` has no pushback. 15 of 180 windows are above 4, most of them in the first 20 s, so `normal` has a p99 of 4.8. |
| pulse | No pushback, and a read p99 of 1.2. **It does not hold:** 2 of 120 windows are above 4, the worst at 14. |

On a contended host, pulse has a read p99 of 13 and 27 s of pushback, and the two hot page p99s are 8.3 and 4.8.

With `pages = 90_000_000`, `--no-archive` and data in memory, on 12 CPUs of a busy VM:

| Workload | Result |
|---|---|
| hot-page | Holds in both of two runs. Hot page read p99 is 1.2 and 1.4. |
| pulse | One run has no pushback, and a read p99 of 0.8 and 1.5 in its two phases. 2 of 120 windows are above 4, the worst at 5.1, which is one too many to hold. |

### All policies

```sh
surgepage bench workloads/NAME.toml --policy POLICY --scale 0.05 --time-scale 0.025 --data-scale 0.0005 \
    --log-replicas 1 --no-archive --output /dev/shm/out
```

| Workload | Changes |
|---|---|
| hot-page | `--scale 0.02 --time-scale 0.1` |
| overload | `--scale 0.02` |
| pulse | `--scale 0.02 --data-scale 0.002`, and `pages = 90_000_000` |
| month-end, slow disk | On the real disk, with `--scale 0.02 --time-scale 0.02 --data-scale 0.0004 --faults faults/slow-page-disks.toml` |
| moving-hot-set | `--scale 0.025` |

The seven policies ran at the same time on four CPUs each, except on the slow disk, where they ran in
turn. Figures are medians of three runs on two VMs. p99 is that of the worst phase, and "failed" means
that over 1% of its reads failed. Lag is a share of the bound, CPU is that of the page servers, and
images are in thousands.

| Workload | | `feedback` | `idle` | `age` | `lazy` | `eager` | `fixed:0.2` | `weighted` |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| hot-page | p99 (worst run) | 1.25 (2.8) | 1.89 (2.8) | 1.56 (2.6) | failed | 442 (610) | 1.44 (3.0) | 2.11 (3.0) |
| | Worst window, peak lag | 5.2, 51% | 4.7, 4% | 4.8, 53% | failed, 92% | 518, 5% | 2.6, 80% | 6.9, 64% |
| | CPU, images | 49%, 334 | 82%, 1140 | 48%, 317 | 72%, 202 | 82%, 1141 | 52%, 323 | 56%, 388 |
| overload | p99 (worst run) | 1.47 (3.6) | 1.35 (3.6) | 1.36 (3.4) | 36 (45) | failed | 1.51 (4.2) | 5.31 (11) |
| | Worst window, peak lag | 6.7, 77% | 4.5, 90% | 2.4, 90% | 336, 94% | failed, 37% | 3.1, 94% | 17, 91% |
| | CPU, images | 91%, 925 | 94%, 1032 | 89%, 832 | 87%, 586 | 93%, 1191 | 52%, 416 | 86%, 773 |
| | Saved MB/s | 5.32 | 5.49 | 5.28 | 4.59 | 4.61 | 2.90 | 5.06 |
| pulse | p99 (worst run) | 0.76 (1.4) | 0.73 (1.6) | 0.78 (1.3) | 2.30 (2.9) | 264 (272) | 0.92 (1.4) | 1.17 (1.4) |
| | Worst window, peak lag | 0.9, 51% | 1.0, 5% | 1.1, 55% | 3.5, 82% | 291, 5% | 2.1, 68% | 1.6, 48% |
| | CPU, images | 55%, 408 | 60%, 1062 | 53%, 368 | 55%, 273 | 61%, 1098 | 57%, 456 | 57%, 436 |
| month-end | p99 (worst run) | 1.34 (1.6) | 2.10 (6.3) | 1.41 (2.7) | 7.13 (12) | failed | 1.50 (1.6) | 2.65 (4.8) |
| | Worst window, peak lag | 3.2, 53% | 17, 27% | 7.2, 54% | 17, 79% | failed, 89% | 5.3, 76% | 13, 41% |
| | CPU, images | 49%, 1248 | 81%, 3280 | 49%, 1196 | 48%, 1027 | 91%, 1584 | 51%, 1363 | 53%, 1436 |
| month-end, slow disk | p99 (worst run) | 3.73 (5.8) | 3.90 (8.2) | 3.79 (4.0) | 3.41 (8.4) | 4.08 (14) | 6.30 (8.1) | 5.05 (7.3) |
| | Worst window, peak lag | 5.2, 59% | 5.8, 20% | 4.7, 53% | 5.1, 87% | 16, 28% | 17, 30% | 9.0, 45% |
| | CPU, images | 37%, 381 | 44%, 1137 | 33%, 361 | 33%, 299 | 41%, 867 | 41%, 974 | 38%, 552 |
| moving-hot-set | p99 (worst run) | 0.78 (0.8) | 0.62 (0.9) | 1.01 (6.4) | 1.83 (2.0) | 35 (455) | 0.97 (1.0) | 1.22 (1.2) |
| | Worst window, peak lag | 1.0, 51% | 1.3, 3% | 1.9, 53% | 3.0, 82% | 87, 3% | 1.1, 88% | 1.3, 54% |
| | CPU, images | 61%, 397 | 81%, 1836 | 61%, 374 | 63%, 292 | 79%, 1860 | 62%, 354 | 64%, 416 |
| uniform-writes | p99 (worst run) | 0.86 (0.9) | 0.73 (1.4) | 0.86 (1.0) | 0.92 (1.9) | 16 (19) | 0.94 (1.1) | 0.98 (2.9) |
| | Worst window, peak lag | 1.3, 51% | 1.1, 3% | 1.2, 53% | 1.2, 78% | 55, 3% | 2.3, 90% | 1.6, 62% |
| | CPU, images | 51%, 933 | 74%, 2085 | 48%, 848 | 45%, 625 | 72%, 2090 | 49%, 717 | 53%, 907 |
| image-heavy | p99 (worst run) | 1.25 (1.6) | 1.01 (2.1) | 1.12 (1.4) | 1.12 (1.9) | 12 (142) | 1.19 (1.3) | 1.25 (2.8) |
| | Worst window, peak lag | 1.4, 53% | 1.3, 3% | 1.4, 53% | 2.5, 78% | 24, 3% | 1.6, 44% | 2.5, 32% |
| | CPU, images | 43%, 443 | 58%, 1566 | 42%, 431 | 41%, 366 | 57%, 1577 | 46%, 643 | 46%, 569 |
| scans | p99 (worst run) | 1.06 (1.2) | 0.92 (1.3) | 1.23 (1.3) | 1.15 (1.3) | 27 (67) | 1.18 (1.3) | 1.05 (1.1) |
| | Worst window, peak lag | 1.4, 51% | 1.1, 3% | 1.6, 53% | 1.5, 78% | 127, 3% | 1.4, 48% | 1.2, 42% |
| | CPU, images | 46%, 591 | 71%, 2420 | 45%, 569 | 45%, 477 | 66%, 2469 | 50%, 706 | 49%, 702 |

- **Latency.** `feedback` is within 10% of the best baseline in five of the nine cases. In the last
  four it is 16 to 24% above `idle`, which is at most 0.24 ms. There `idle` writes 2.2 to 4.6 times
  the images and uses 15 to 25 points more CPU. Runs of one policy differ by about as much, and a
  worst window includes pauses of the VM.
- **Saved rate.** `feedback` has pushback only on overload, where it saves 97% of the best baseline's
  rate. Elsewhere, `lazy` has pushback on hot-page and once on the slow disk, `eager` on month-end,
  and `fixed:0.2` on uniform-writes.
- **Images.** In the `normal` phase of month-end, `feedback` writes 10,000 and `idle` 91,000.

### Pulse periods

pulse-sweep.toml ran in the same way, with `pages = 90_000_000` and
`--scale 0.035 --time-scale 0.1 --data-scale 0.002`. Each range covers three runs.

| Period | | 100 ms | 200 ms | 420 ms | 1 s | 3 s | 10 s |
|---|---|--:|--:|--:|--:|--:|--:|
| `feedback` | p99 | 0.7 | 0.7-0.8 | 0.8 | 0.7-0.8 | 0.7 | 0.8-0.9 |
| | Worst window | 0.8-7.5 | 0.9-1.1 | 0.9-1.6 | 0.9-11 | 0.9-1.0 | 1.1-2.3 |
| `weighted` | p99 | 0.9-1.0 | 1.0 | 1.2-1.3 | 1.2-1.9 | 1.3-2.8 | 13-30 |
| | Worst window | 1.1-3.0 | 1.2-1.5 | 8.4-15 | 1.6-67 | 1.9-47 | 103-175 |

Both have 3 to 5 s of pushback at the 10 s period, where one pulse is larger than the whole bound.

# The highest load from the steady state

`month-end-steady.toml --time-scale 0.004` with TLS, in memory, on one Zen 3 core with one copy and one log replica. Its read rate was halved, so that this core has a copy's share of
reads and of the log. Eight runs went side by side, with four CPUs each. A run passes if it meets every condition but the one on single slow seconds, **which is weaker than holding**.

The table has the highest `--scale` that passed, in a bisection of five runs and then, on a later build, in five steps of 10%. The bisection began on a busy host, where one early failure caps the result.

| Policy | 500 GB: bisection | Steps | 105 GB: bisection | Steps | Images of a run, relative to `feedback`: 500 GB; 105 GB |
|---|--:|--:|--:|--:|---|
| `feedback` | 0.137 and 0.079 | 0.125 | 0.116 and 0.079 | 0.151, the highest tried | 1; 1 |
| `age:0.5` | 0.079 | 0.183, the highest tried | 0.137 | 0.151 | 0.8; 1.0 |
| `idle` | 0.098 | 0.161, the highest tried | 0.123 | 0.133 | 5.7; 2.8 |
| `lazy` | 0.079 | 0.151 | 0.137 | 0.151 | 0.8; 0.8 |
| `fixed:0.3` | 0.079 | 0.120 | 0.088 | 0.132 | 5.4; 2.2 |
| `weighted` | 0.093 | 0.110 | 0.079 | 0.121 | 2.2; 1.2 |
| `eager` | 0.039 | | 0.039 | | 11; 4.4 |

The steps put `feedback` 32% behind `age:0.5` with 500 GB, so those two ran again at 5a7028d3, four times at each scale:

| Runs that pass | 0.14 | 0.155 | 0.17 |
|---|--:|--:|--:|
| `feedback` | 3 | 2 | 2 |
| `age:0.5` | 4 | 1 | 2 |

That is a tie. Every failure was a burst read p99 of 4.1 to 5.9 ms, so a core's varying speed decides, and **this method does not resolve the goal of 10%.**
With 105 GB, `feedback` equals the best fixed policies. In each one's worse case it passes over 3 times the load of `eager`, 1.25 times that of `weighted`, and 1.14 times that of
`fixed:0.3` and of `idle`. No lead over `lazy` or `age:0.5` was shown.
