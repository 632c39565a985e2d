# The store's CPU time

## Problem

The first full-rate run saved 71 to 169 of 350 MB/s with every page-server core busy. Each worker must
index 337,000 records, rewrite about 37,000 pages and answer 15,600 reads a second. The profile was flat:
no symbol above 6%, and most of the top ones were cache misses. A dependent load costs 200-400 ns on these
VMs, because of nested paging, and the 8 KiB copies keep flushing the tables out of the CPU cache.

## Changes, and what each gained

"Loop" is the store alone in one thread, with one worker's share of the full-rate writes on tmpfs. The
machine was shared, so its times varied by 30% between rounds; I compare each part with the unchanged file
reads of the same run. "Quarter" is a quarter of the full-rate run on 4 page-server cores.

| Change | Evidence | Result |
|---|---|---|
| No allocation for each page, a FIFO for expiry instead of a heap, prefetching along both queues, checkpoints half as often | `malloc` 7%, heap 2%, checkpoint and expiry 9% of a worker | Maintenance fell to 4% and `malloc` left the profile. Full rate, alternately: 71, 154, 169 MB/s before and 137, 156, 190 after, but that series also rose as the VM's memory was first touched, so it proves little. These four were not separated. |
| Grouped history (see `page-store.md`) | 70,000 file reads a second | Quarter: 66 to 72 of 87.5 MB/s; read p99 325 ms to 1.95 ms. One run each, the first under memory pressure. |
| Each record also points two records back, for prefetching | 78% of the chain walk was one stalled prefetch | Loop: replay 170, 174, 206 ms a second before, and 150, 167, 181 after; 13% less relative to file reads. Kept. |
| Huge pages for the tables | Prefetches stalled on TLB misses | Loop: 481, 540, 604 against 467, 448, 608 in all; about 4% relative to file reads. Not kept: the first touch of a huge page stalls a worker for 6 ms here. |
| 25% spare slots on tmpfs, for longer writes | Page-cache lookups were 9% | Loop: no gain (writes 132 and 140 against 163). Not kept. |

## Overlapping the misses

The loop is now the `measure_store` example. One virtual CPU can be 1.4 times as fast as the next, so I ran
variants side by side and divided each stage by the unchanged file I/O of the same run.

Line-level profiles put most of the stalls on the prefetch instructions themselves. A prefetch that misses the
TLB holds up retirement, so it overlaps only with misses a few hundred instructions away. A test on 256 MB:

| Access | Small pages | Huge pages |
|---|---|---|
| Dependent load | 560-600 ns | 210-260 ns |
| Prefetched in a tight loop | 34-39 ns | 13-16 ns |

Prefetching a few items ahead inside the working loop, as the first version did, therefore hid almost nothing.

| Change | Indexing | Replay | Maintenance | Reads |
|---|---|---|---|---|
| Before, as a share of file I/O | 0.32 | 0.80 | 0.24 | 0.24 |
| One tight loop for each level of pointers over a batch; an anchor link every 8 records, so that the parts of a chain load side by side; no checksum check on records that never left memory | 0.20-0.21 | 0.61-0.69 | 0.13 | 0.17-0.20 |
| Checksums in batches of 8 KiB, and prefetching a record's whole length | 0.20 | 0.56-0.59 | 0.12 | 0.16-0.17 |

The three changes of the second row were not separated; the profile had the checksum check at 6% of replay.
Inlining the entry decoder and the page lookup then took another 8% off indexing.

| Tried | Result |
|---|---|
| Huge pages for the whole heap, after the batching | No measurable gain. |
| 25% spare slots on tmpfs, with a longer warm-up than the first time | File writes 23% cheaper once the file has stopped growing, 5% of the store. Not kept: growth is what limits the start of a burst. |
| Serializing checkpoints byte by byte instead of through `memcpy` | No gain. |
| Prefetching pages while a restart applies the journal | No gain (520 against 540-590 ms). The time was in expiry, which visited pages once for each version. One sweep instead gave 415-505 ms. |
| A lag of 1.3 s instead of 0.7 s | 39,000 images a second instead of 47,000. |

## Finishing a page while it is in the CPU cache

Replay started 32 tasks, then read 32 images, then applied their records. A batch took about 0.5 ms, in which page
copies push more than the L2 cache's size through it. The worker now hands the store its completions after every step,
and a task that need not wait goes on at once. An image is copied straight into its write buffer, which reads share.

| Change | Result by itself |
|---|---|
| The above | Not resolved. Side by side on a noisy machine: 165, 244, 271, 282 MB/s before, and 177, 242, 287, 268 with the bug below. |
| Replays prefetched 4, 8, 16 or 32 at a time, alternating every 13 ms in one run | 16 is 2% cheaper than 32 for each image. Kept. |
| Prefetching for a lone read, in the same run | No gain. |
| A 256-bit CRC for pages on CPUs without AVX-512 | Checksums fell from 7.7-8.4% to 5.3% of a Zen 3 worker. Kept. |
| Serializing metadata byte by byte, again | 2.6% of a worker instead of 2.1%. |
| Fat LTO with one codegen unit | 344 and 330 MB/s against 333 and 306, but no gain in the PostgreSQL replay loop, and the build took 287 s instead of 100. Not kept. |
| A background quantum that grows to 300 us with the lag | Reads queued: p50 1.4 ms instead of 0.2. |

The first version continued only the newest task. An older one that needed a second step waited until 32 had piled
up, which held the applied position back for a second. Writers stopped and surged, and read p99 was 24-127 ms. I first
blamed the scheduler's shares, which is where the last row came from. The clue was a lag that fell faster than the
core could replay.

Sampling at 5 kHz with call graphs costs a virtual CPU enough to cause pushback. A dip that I attributed to the start
of expiry began whenever `perf` did.

## Options not taken

- **Mapping tmpfs files** instead of calling `pread` and `pwrite` would save an estimated 15-20% of a worker. Only
  a benchmark stores pages on tmpfs, and a real disk costs more CPU for each operation than these system calls
  do, so the full-rate run would say less about real machines.
- **Writing only the changed half of a page** suits the generated inserts, which rarely touch the second half, but
  doubles the index and the disk reads.
- **Replay as a cyclic sweep in page order** makes I/O more sequential, but writes more images at the same lag: up
  to 26% more for a page that gets about one record in each cycle.
- **One copy rewriting a page for both** replaces a 3 us file read with a more expensive transfer over TCP.

## The first full-rate comparison

Alternately on one VM, the full-rate burst saved 212-228 MB/s on e887f43 and 242-261 after the first two sets of changes and those
in `socket-cpu.md`. That is less than the loop promised. With all 32 virtual CPUs busy, the store's own code runs
about half as fast as in the loop. I guessed that the VM has only 16 physical cores, but 32 copies of a
compute-bound cipher each ran at 82% of the speed of one. The rest is probably caches and TLBs, which the TCP
stack keeps flushing; I did not establish that.

## A second attempt on 0.2.0: the floor is in address translation

The goal was an image at 6 us instead of 9.5, and a record at 0.15 us instead of 0.3. **It was missed: two levers gave about 3%.**

**Method.** Two builds of `measure_store` run at once, pinned to the *same* CPU, and steps that were preempted are not counted. On a Zen 5 VM with a load average of 50 to 140,
one build took 188 to 480 ms for each simulated second, but the unchanged stages of a pair agreed within about 1%, and 2% at worst. Each row below is one such pair.

| One simulated second: 20,000 images, 168,000 records, 8,000 reads | ms, of 220 | For each |
|---|--:|---|
| File reads | 54 | 2.7 us. One system call for 3 of 4 images, and for each client miss. |
| File writes | 56 | 1.05 us for each 4 KiB, journal and runs included |
| Replay | 38 | 1.9 us: 8 records, one run, two journal entries, one or two copies and one checksum |
| Completions | 9 | 0.45 us, half of it the checksum |
| Maintenance | 24 | 1.2 us an image, for expiry and journal compaction |
| Indexing | 26 | 0.15 us a record, and 0.47 when other programs compete for the L3 cache |
| Reads | 14 | |

Half is in the kernel, where tmpfs's lookup of each 4 KiB page costs more than its copy. All checksums of images and runs are 4%, and all of the store's own copies 9%, spread over ten callers.
No line of the store has over 2%, and the largest ones are prefetch instructions.

| Lever | CPU time of the store | Verdict |
|---|--:|---|
| Start, and then finish, 8 tasks in each step | -2.2% | Kept |
| Reuse the record list of a reconstruction | -0.9% | Kept |
| `ActivePage` aligned to 128 bytes, so that indexing loads one line instead of three | +0.2% | Not kept |
| Prefetch 1 KiB ahead in the buffers of the journal and the runs | 0.0% | Not kept |
| Serialize updates without `memcpy` | -0.3% | Not kept |
| Huge pages for every table and the heap | -2.9%; indexing -9% | Not kept, because of [their faults](page-faults.md). Tables that grow while no client reads could have them safely. |
| A compaction cycle of 32 instead of 8 times the catalog | -0.8%; maintenance -29% | Not kept. The journal's file was still growing, so the steady gain may be 3%. A restart would read up to four times as much, which was not timed. |
| A cycle of 16 times the catalog | -1.7%; maintenance -19% | Not kept. A restart reads twice as much, and packs fewer pages. |
| `MADV_COLLAPSE` on the tables and the arena while no client reads | -1.3%; indexing -5% | Not kept. A server under constant load never gets them. |
| 50% spare slots, for half as many writes | -2.0% | Not changed. A busy disk gets them already. |

The wrong guess was that cache lines are the cost. Fewer lines gained nothing while larger pages did, which suggests TLB misses: a smaller page state then pays only if it touches fewer 4 KiB pages.
Even free user code would leave 5 us for each image on tmpfs. So the remaining large lever is the number of images, which the lag sets.

### Where a real worker's time goes

One server with a 16th of the full-rate run's load, with TLS, sampled at 2 kHz. The last column estimates what a redesign could save of the whole worker.

| Part | Share | Redesign | At best |
|---|--:|---|--:|
| The kernel's lookups of file pages, and its copies | 15% | Only fewer pages help on a disk too. A journal without records removes 7% of them. | 2% |
| Indexing, mostly waiting for the directory, the page's state and its buffer | 9% | A chain of records moves those misses to replay, as in [version 1](page-store.md). | 2% |
| `memmove`, the socket's included | 7% | Redo in the cache's frame helps only the fifth of the replays that are cached. | 1% |
| Checksums of images and runs | 2.6% | XXH3 with AVX-512, which its library selects only at compile time | 1% |
| Cache misses of clients and replay | | Lend the cache the memory that is reserved for connections | 1% |

None of these was built. The lag has more weight than all of them: at 55% of the bound that server wrote 24,700 images a second, and at 83% the loop writes 20,000.

## A third attempt on 0.3.0: 0.86, and what stands in the way

The goal was 0.7 of the store's CPU time. **It reached 0.86 in `measure_store`, all of it outside the kernel,** where the time fell from 190 to 147 ms.
These figures are from an Intel Emerald Rapids VM at 2.1 GHz, with a load average near 100 on its other CPUs.

### The limits

**The number of images is within 2% of the least for its lag.** A page with record rate `r` needs `1 / (T + 1 / r)` images a second at a lag of `T`, and oldest-first replay
waits exactly that long. New pages add 5%, and the chain limit 1%. For the loop that gives 19,624 against 19,997 measured.

| Lag, as a share of the full-rate run's bound | 83% | 86% | 90% | 100% |
|---|--:|--:|--:|--:|
| Least images a second, both copies | 628,000 | 621,000 | 612,000 | 591,000 |

**Long extents cannot halve the file I/O.** A C loop on a 3.3 GB file in tmpfs, in us for each page, in two rounds:

| Pages in a call | 1 | 2 | 4 | 16 | 1, in the CPU cache |
|---|--:|--:|--:|--:|--:|
| Read at a random offset | 2.8, 2.0 | 2.2, 1.7 | 1.9, 1.5 | 1.7, 1.4 | 0.55 |
| Write | 2.6, 2.5 | 2.2, 2.3 | 2.1, 2.0 | 1.9, 1.9 | 0.63 |

Pages that are written together do not fall due together either. By the model three quarters of the images are of pages whose next record comes 1 to 18 s later, at random. So their slots
become free one at a time, and only spare space makes writes longer. A busy disk already gets that space, so more of it would help only tmpfs.
With its two checksums, an image therefore costs at least 5.1 us here, or 3.9 in ideal extents.

### Changes

The method is that of the second attempt, with the files written first. Two programs on one CPU hide a gain from AVX-512, so that row compares separate CPUs.

| Change | Evidence | CPU time of the store |
|---|---|--:|
| A compaction cycle of 32 times the catalog, up to the memory limit | Compaction visited each active page every 3 s | -4.7%, measured without the limit |
| Each page is resolved once, and a buffer has its address. Fixed-layout entries for runs and versions. A lone image's buffer is its write. No tree or allocation for each write. | Callgrind counted 690 instructions for each indexed record, now about 460, and 300 for each journal entry | -7%, with the cycle's limit. These were not separated. |
| XXH3 of a page with AVX-512 | 0.28 us instead of about 0.43 | -1.6 to -2.9% in four pairs |
| A new block has room for the page's last length, or for a filled page. Reads prefetch along a long buffer. | Moves between size classes were 3.4% of a real worker | -3.0%, with 1.6% more cache misses |
| That length is kept in the empty buffer, and shards' readiness in a bitmap | Both were cache misses | -1.9% |
| All together, against b4d03ad8 | | 303 to 262 ms |

The longer cycle changes nothing for a worker whose catalog is over 128 MiB, because the cycle is then capped at 1 GiB. A smaller one's journal file about doubles.
Killed 23 s into the burst below, a worker opened its store in 0.59 s instead of 0.54, in one run each.

Real servers gain less, since they also run sockets. These are two one-core servers with TLS, in a 24 s burst at a tenth of the full-rate run, in three alternating rounds.
Every answer was right, and all the log was saved. The last row lacks the last change.

| Build | Busy cores | Thousands of images a second | Steal, % |
|---|---|---|---|
| 2da3bb09 | 1.71, 1.70, 1.71 | 67, 67, 67 | 2.6, 0.1, 0.3 |
| b4d03ad8 | 1.70 with pushback, 1.79, 1.76 | 67, 77, 76 | 10.5, 8.5, 0.0 |
| 1118c48e | 1.66, 1.61, 1.64 | 76, 76, 76 | 14.4, 2.0, 1.6 |

The newer builds write 13% more images than 0.2.0 there, presumably for the controller's [headroom](../control/headroom.md), which cancels about half of the gain.

On a real disk, at `--scale 0.03 --data-scale 0.0003`, two alternating rounds took 0.95 and 1.03 busy cores with 2da3bb09, and 0.93 and 0.90 with 1118c48e. Disk operations fell from
21,400-21,500 a second to 15,300-15,400, through [neighbor replay](neighbor-replay.md), and bytes read rose by half.

| Tried | Result |
|---|---|
| Huge pages for all tables; for the heap too | -2.4%; -4.0%. Not kept, because of their faults. |
| Huge pages for active pages only, faulted in while no client reads | -0.6% |
| 24 tasks in a step instead of 8 | +0.7% |
| `x86-64-v3`; one codegen unit | -1.2%; -0.9%. Not kept: the first excludes CPUs, and the second slows the build. |
| Always caching a pending page that a client has read, for its replay | 1.3% fewer disk reads, 2% more misses of clients, the same CPU time |
| Inline moves of slots, or a search of fixed length, in the native insert | No gain in a noisy microbenchmark |

Not built: a version of one record needs no run. But it could then never be dropped in favor of its successor, which costs history an image to save an estimated 1%.

### What remains

A real worker with its share of the full-rate load and TLS, after the first three changes:

| Part | Share |
|---|--:|
| File reads and writes in the kernel | 25% |
| Sockets, TLS, the runtime and the request queue | about 30% |
| Indexing | 11% |
| Replay, with its redo and the image's checksum | 13% |
| Reads in the store, with their redo | 7% |
| Maintenance: compaction, filled pages and expiry | 7% |
| Completions, with the base image's checksum | 4% |

Page copies replace a 2 MiB L2 cache about every 2 ms, by calculation, so even a table of 98 KB missed on nearly every use. Besides redo, no line of the store has over 1.5%.
On a real disk `io_uring_enter` was 14% of a worker at a quarter of that load, the same as `pread` and `pwrite` on tmpfs, without the kernel's own threads.

By calculation, a worker at full scale has a catalog of 1 GB, so compaction would visit 370,000 pages a second, over ten times as many as in the full-rate run. That was not measured.
