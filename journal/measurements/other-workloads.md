# Other workloads against 2a70dea

**Problem.** The controller, the store and the scheduler were tuned on `month-end.toml`, so other loads might have become slower.

Each workload ran three times alternately on an 8-core VM with a real disk, with `--scale 0.02 --time-scale 0.025 --data-scale 0.0007
--no-archive`. The first new run precedes the change in `../design/store/small-files.md`. All 24 runs saved all that was offered, with no pushback and
no wrong page. Steal was 0.3 to 20% and read p99 followed it, so the latencies decide nothing.

| Phase | Busy cores, old | New | Read p99 in ms, old | New | Disk writes / log, old | New |
|---|---|---|---|---|--:|--:|
| `uniform-writes`, burst | 0.83, 0.71, 0.68 | 0.64, 0.51, 0.56 | 1.5, 4.2, 3.0 | 2.6, 2.5, 4.0 | 60 | 19 |
| `scans`, burst | 0.73, 0.61, 0.61 | 0.78, 0.63, 0.65 | 2.3, 3.2, 2.5 | 1.5, 2.1, 2.8 | 17 | 12 |
| `image-heavy`, images | 0.43, 0.44, 0.44 | 0.52, 0.52, 0.44 | 0.6, 2.9, 1.2 | 0.8, 3.2, 0.9 | 6.3 | 3.8 |
| `image-heavy`, deltas | 0.54, 0.53, 0.54 | 0.64, 0.65, 0.53 | 0.8, 2.5, 1.3 | 1.0, 3.4, 0.9 | 15 | 13 |
| `moving-hot-set`, third | 1.03, 1.09, 1.05 | 1.20, 1.17, 1.19 | 0.9, 2.2, 1.1 | 1.7, 2.8, 2.1 | 27 | 22 |

The preload of 256,200 pages took 6.3 to 8.9 s in eight old runs, and 5.6 to 7.4 s in eight new ones.

**Remaining.** The last phase of `moving-hot-set` uses 7 to 17% more CPU, and `image-heavy` up to 23% more. Neither is explained: a profile of
`image-heavy` was dominated by the kernel's wake-ups of clients. Its first phase has 22% more cache misses, probably because a logged
image is cached only if its page changes again.
