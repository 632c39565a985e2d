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
too, so this is probably a regression. It is not traced. The next step is to time one record from its commit to the end of its indexing, on
both commits.

## Earlier runs with a 500 GB bound

At 60014ad, on separate VMs, the absorb run on a real disk held once, with a read p99 of 1.2 ms and 5.2 bytes written for each log byte. The
baseline failed 1,792 reads in it. The full rate on 12 cores saved all of the burst at a p99 of 7.5 ms, where the baseline failed 287,000 reads.
