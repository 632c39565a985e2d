# A worker's CPU time, instruction by instruction

## Problem

At 1770c04f the full-rate run needed 13.9 busy cores of a 2.1 GHz Xeon, against a floor of 8.8. [Three attempts](store-cpu.md) on the store alone had left a flat profile,
but [a profile-guided build](whole-program-settings.md) was still 5 to 8% faster. This attempt asked where that gain lies, and whether more prefetching helps.

## Method

Two one-core servers hold the two copies of every shard, with TLS, files in memory and `--policy age:0.8`. Each has one worker's share of the full-rate burst:
336,000 records, 43,000 images and 15,600 reads a second. The old positions are 1.5 s back instead of 5, to save memory. Other work kept the load average at 50 to 110,
and steal was under 0.5%. The same work took from 0.65 to 0.95 of a core in different minutes, so only these two comparisons mean anything:

- **A pair.** The servers run different builds and exchange CPUs four times a second, for 10 to 22 s. A second run exchanges the builds, because one side can be 2% faster with equal code.
  Busy time is adjusted to equal reads at 20 us each. The result is the geometric mean of the two ratios, which the tables also give. It is good to about 1%.
- **Switches.** One build has 13 changes behind bits of a word that the worker draws at random every 12 ms. A regression of busy time on the bits and the work done
  gives each change's own effect, with a standard error of 0.16%. Its two runs had 12% more load, and one had pushback. Samples of `perf`, assigned to the bits by their times, show which function changed.

Both understate a gain in capacity. A worker that is not saturated turns a part of any gain into more and shorter turns, which count as busy.

## Where the time goes

One such worker at 1770c04f, 88% busy. `memmove` is assigned to its callers.

| Part | Share | Could it fall? |
|---|--:|---|
| The kernel's file reads and writes | 25% | Only with fewer images. Mapping the files would help only tmpfs. |
| The kernel's sockets and `epoll`, with polling | 16% | No: [a bare C loop](socket-cpu.md) is within 10%. |
| AES-GCM, frame checksums | 3.1%, 0.6% | No |
| Checksums of images and runs | 2.9% | No. Each image needs two, at 0.28 us. |
| Redo of native records | 5.3% | The probe sequence and the bytes that move are part of the format. |
| Copies out of and into the page cache | 2.4% | No; see the failed prefetch below. |
| Stalls on prefetches of the page table and the buffers | About 5% | With huge pages |
| tokio and the clock, mostly while polling | 3.7%, 3.7% | A little |
| The disk queue's handling of requests | 2% | Yes |
| `malloc` | 1% | A little |
| The rest of our code, in over 200 functions | About 29% | With inlining |

No single instruction of ours had over 0.63%.

## Changes

| Change | Busy time | The two runs |
|---|--:|---|
| [Worker 0 prefaults its cache](page-faults.md#probes-kept-worker-0-from-prefaulting), as the others did | 0.976 | 0.969, 0.984 |
| [Huge pages for the page table](page-faults.md#huge-pages-for-the-page-table), measured with unconditional ones | 0.967 | 0.957, 0.977 |
| Plain loops in place of iterator adapters, `#[inline(always)]` on about 35 short functions, a boxed request in the disk queue, and the five kept switches below | 0.971 | 0.972, 0.971 |
| 15 more such functions, reused boxes, a check for compaction only in size classes that have freed a block, and backlog samples searched from the nearer end | 0.981 | 0.978, 0.983 |
| **All four, against 1770c04f** | **0.931** | 0.927, 0.934. Two earlier pairs gave 0.932 without the last row, and 0.936 with it. |

The product of the four rows is 0.90. The difference is overlap or noise, and the measured total is the figure to use. A server with four workers gains the first row on only one of them,
which makes about 0.95 by calculation. Every answer was right in all these runs. A real disk and other workloads were not timed for these changes.

**Where the profile-guided build gains.** It had 0.929 here. Its samples differed most in generic library functions that the release build calls out of line: `partition_point`, `array::map`,
`collect` into an `ArrayVec` or a `SmallVec`, and `try_fold` of chained iterators. They fell from 3.9 to 2.0% of the worker. `memmove` of structures over 128 bytes was next. The rest was spread
over all files. To find such calls, list the small symbols that have samples, and that a build with a higher inlining threshold lacks.

## Switches

| Change | Busy time, % | In `perf` | Kept |
|---|--:|---|---|
| Prefetch the three lines from a buffer's end, instead of four around it | -0.34 | Indexing -0.6 | Yes |
| Describe a native record without decoding it, unless it is an image or a computation | -0.50 | -0.1 | Yes |
| Compaction of a slotted page skips the entries that are in place, which is all of them after a split | -0.24 | | Yes |
| Journal updates without a `memcpy` for each integer | +0.06 | -0.2 | Yes |
| No list of pages to prefetch while no client waits | +0.13 | -0.07 | Yes, as a plain loop |
| Prefetch ahead in the buffer of the runs; of the journal | -0.33; +0.11 | Nothing | No |
| Prefetch a whole cached page into the L2 cache before its copy | +0.23 | The stall moves from the copy to the prefetch. | No |
| Prefetch eight free blocks at once | +0.26 | -0.1 | No |
| Prefetch the oldest pages before they are due; the next entries of their queue | -0.15; +0.14 | Nothing | No |
| Start 4 replays in a step instead of 8 | 0.00 | | No |
| Lists of runs and versions grow from 1 to 4 elements | +0.31 | | No |

The wrong guess was that more prefetching would hide the 300 ns misses. None of six new prefetches gained clearly, while larger pages did. So the limit is address translation, as [before](store-cpu.md).

## Build settings

| Setting | Busy time | The two runs | Why not |
|---|--:|---|---|
| Direct calls in place of 53,000 calls through the global offset table, by patching the program | 1.000 | 0.977, 1.023 | No gain |
| One codegen unit for the page server's crates | 0.995 | 1.003, 0.986 | A longer build, for no clear gain |
| LLVM's `-inline-threshold=800`, `-inline-cold-callsite-threshold=200` and `-import-instr-limit=300` in the final link | 0.973 | 0.982, 0.964 | Cargo can pass them only to every profile and crate. The program's code grows by 29%. |
| The same flags after the changes above | 0.998 | 0.981, 1.016 | The source now has that gain. |

## What stands in the way

The goal of 0.8 of 0.2.0's CPU time is not within reach of these paths. The first six rows of the profile are 55% of a worker, and are fixed by the formats, the protocol and the kernel.
A fifth less in all would need the rest to run almost twice as fast. These changes, or a profile-guided build, take about a sixth off it. The larger lever is the number of images:
the full-rate run of 1770c04f wrote 706,000 a second at 56% of its lag bound, where 86% needs 621,000. That is [the controller's choice](../control/headroom.md).

Turns over 1.2 ms were examined too. Nearly all coincided with a gap of 2 to 3.6 ms in the thread's samples, at arbitrary instructions, so the host had stopped the CPU.
