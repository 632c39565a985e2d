# Reads beside other clients' work

## Problem

Single requests stalled a whole worker. `measure_isolation` runs each beside 5,000 reads a second, on one worker.
On an 8-core VM, one run each, with 256 MiB unless stated:

| Disturbance | 2a70dea: p99, worst read | Failed | Peak MiB | b206576: p99, worst read | Failed | Peak MiB |
|---|--:|--:|--:|--:|--:|--:|
| None | 0.4, 5 ms | 0 | 85 | 2.4, 12 ms | 0 | 83 |
| Drop | 2 s | 8,330 | 290 | 0.3, 6 ms | 0 | 224 |
| 1,000 truncations | 2 s | 44,800 | 382 | 4.1, 11 ms | 0 | 242 |
| Idle connections | 3.4, 35 ms | 0 | 96 | 2.6, 30 ms | 0 | 98 |
| Small files, 910 MiB | 15.5, 48 ms | 0 | 1,099 | 2.4, 20 ms | 0 | 734 |
| Too many files | 2.6, 32 ms | 0 | 305 | 2.8, 17 ms | 0 | 187 |
| Large batch | 258, 399 ms | 0 | 212 | 377, 511 ms | 0 | 214 |
| Stalled clients | 2 s | 72,816 | 247 | 2.0, 83 ms | 0 | 192 |
| Rebuild | 3.1, 9 ms | 0 | 189 | 0.6, 11 ms | 0 | 100 |
| Snapshot | 2.0, 9 ms | 0 | 193 | 2.0, 8 ms | 0 | 116 |
| Scrub | 1.5, 5 ms | 0 | 84 | 0.2, 4 ms | 0 | 83 |
| Scan | 0.5, 6 ms | 0 | 185 | 1.0, 8 ms | 0 | 185 |

The host withheld 1% of the CPU time during the second run, so its small differences mean nothing: the undisturbed p99
was 0.14 ms in an earlier run. The small files took 77 s instead of under 15 s: see `small-files.md`.

At f2f8cb9 the truncations had a p99 of 4.3 and 4.5 ms with 4.1% and 2.9% steal, and the stalled clients had 75 ms with
0.8%. Neither is explained.

The large batch still missed, with a p99 of 211 to 432 ms in five runs. The reader's next write follows the batch in
the log, so its reads wait until all 600,000 records are indexed.

## Reads ahead of the index

Faster indexing cannot fix that: the batch needs over 100 MB of new memory, whose page faults I estimate at 300 ms in these VMs. So a
worker with a long backlog and a waiting read now receives ahead, and puts the backlog's pages in a Bloom filter. It reads any other
page at its received position. The simulator finds a planted bug in that filter in 69 of 300 seeds.

| Large batch | p99, ms (steal) | Worst second's p99, ms | Peak MiB |
|---|---|--:|--:|
| Before | 790 (0.4%) | 925 | 209 |
| Lookahead | 5.0, 4.2, 4.2 (3-6%) | 64-80 | 223 |
| Also, 19 bytes for each change of a file's size, not 96 | 1.0, 1.4, 1.5 (under 0.5%); 3.4, 3.9 (3%) | 43-51 | 210 |
| The same, beside idle-priority loops on every CPU | 3.7 (1.4%), 7.8 (4.2%) | 65-68 | 210 |

Reads still wait about 50 ms for the batch to be delivered, and the filter's false positives about 300 ms for its index. Asking the log
replica which pages changed would shorten the first, but needs a new message and an index there.

The truncations' latency is the disk's. The dropped pages' history fills 256 MiB, so the cache had 880 pages and 91% of reads missed.
With the 910 MiB that such a file is sized for, p99 was 0.26 ms. At 256 MiB it follows steal: 0.5 and 0.6 ms under 0.5%, 2.6 ms at 1.9%,
and 3.9 ms at 4.7%. Before these changes it was 9.5 ms at 14.5%, under `perf`. `stalled-connections.md` has the stalled clients.

## The store's long steps

| Step | Chosen | Not chosen |
|---|---|---|
| Dropping a shard, and starting its replay | One cursor for each shard. Recovery finds the pages of absent shards by itself. | A "dropping" state in the journal: the state "absent" already says it. |
| Dropping a range of files | The range is journaled. A file whose newest size precedes it still needs it. | A list of its files: building that is the long step. |
| A page with many versions | Old versions are staged in the journal, and take effect with the stripe's snapshot. | A snapshot in parts: a crash between them would replace a whole history with part of one. |
| A truncation above dropped pages | Up to 4,096 remembered absent ranges. | Removing the stripes from the directory at once: that is the long step again. |
| One-page files | One ordered set of all stripes: about 600 bytes instead of 720, and 1 more for each page of a large file. | Short stripes: every lookup would need another indirection. |

## Restart

`measure_large_store`, with 46 million pages and 20 million pending:

| | Journal | Restart |
|---|--:|--:|
| Before | 2.77 GB | 13.2, 13.4 s; 16.5 s under `perf` |
| One journal entry for a page with one run | 2.33 GB | 11.9 s |
| Such a page restored in 48 bytes instead of 120 | 2.25 GB | 9.7 s |
| The directory's sets built in bulk | 2.25 GB | 9.3 s; 11.1 s with the fast bins of `malloc` off |

That missed the target of 5 s, and `restart-time.md` continues. Before, 57% of the samples were the kernel zeroing memory that the VM first had to get
from its host. Threads that touch memory ahead were not tried: a server restarts a worker on each of its cores.

In `measure_store`, the store's own CPU was 2.43 to 2.48 times that of the same run's file reads, against 2.40 to 2.42
before. Totals varied more than that: 524 to 704 ms against 415 to 573 in seven alternating pairs, and 391 to 559
against 490 to 613 in five simultaneous pairs on another machine.

Of its 5.3 million steps, 8 to 23 took over 1 ms in each of three runs, the longest 17 ms. The 99.9th
percentile is 0.4 ms for a frame and under 0.2 ms for maintenance. Their cause is not established.

## Wrong guesses

- The first benchmark did not pin its processes, and showed a p99 of 3.4 ms without any disturbance.
- I assumed that recovery starts exactly at a sweep mark. It starts at the mark's chunk, which can hold the end of a
  staged history, and it refused such a store. The random histories found it, once their step sizes were set to 1.
