# Page faults on the worker thread

## Problem

The first reference run gave right answers, but 24 of 156 one-second windows had a read p99 above 4 ms, and the worst had 22 ms.

## A wrong guess: the disk

Two page servers, three log replicas and the archive share one disk in that run, so the first suspect was large writes.
A trace of `block_rq_issue` and `block_rq_complete` over 40 s ruled it out: the device's read p99 stayed between 0.4 and 0.9 ms in every second, and its slowest request took 5 ms, while clients saw 35 ms.

## Cause

The slow windows ended when the process stopped growing. The cache and the journal grew in 2 MiB regions with `MADV_HUGEPAGE`.
These VMs return free memory to their host, so a first touch also faults in the host:

| First touch of 2 MiB | Memory that the host has | Memory that it has taken back |
|---|---|---|
| One huge page | 0.07 ms | 5.6-8 ms, in one stall |
| 512 small pages | 0.8 ms | 7 ms, in steps of 13 us |

## Options

| Option | Why not |
|---|---|
| Fault in the whole limit at start | About 3 s for each GB. It would break the 5 s recovery target, and an empty server would hold its whole limit. |
| A helper thread | A server is usually confined to its workers' CPUs, and the host fault stalls the whole virtual CPU. |
| Small pages only | A dependent load from a large array of small pages takes 195-410 ns here, because each TLB miss walks two levels of page tables. |
| **Huge pages while no client reads, small pages otherwise** | Chosen. |

A worker that has seen no read and no new connection for 1 s faults in huge pages, up to the size of its data or its limit.
Any region that it needs beyond those has small pages.

## Result

Reference run, on a separate 32-core VM, one run each:

| | Burst p99 | Burst p99.9 | Worst burst window |
|---|---|---|---|
| Before | 2.14 ms | 8.5 ms | 9.7 ms |
| After | 1.27 ms | 1.9 ms | 1.5 ms |

The first version prefaulted only when the worker had no other work. After a bulk load it was then still running when the first reads came, and the first window had a p99 of 20 ms.
Now it takes up to half of a quiet worker's time, during the load too, and a new connection stops it.

## Files in memory

On a VM whose memory had not been touched, the full-rate run saved 127 MB/s, and 24% of the workers' time was in the
kernel's allocation of tmpfs pages. The workload reads 5 s into the past, so 6 s of versions stay on disk: each
worker's image file grows from 1.8 to 4.3 GB in the burst's first seconds.

I first let a quiet worker reserve that space. A trace of a real disk then showed that growth costs nothing there,
so that code would have served only the benchmark, and taken gigabytes from every user. It was not committed.
`bench` instead allocates the files before the run, as a disk benchmark lays out its files. That removes a cost
that no disk has, and is not a gain of the server. The comparison with `baseline` therefore gives both the same files.

`fallocate` was not enough: the first write to each page still cost 8-25 us an image, against 2-3 us. `bench` now also
takes a write fault on every page (`MADV_POPULATE_WRITE`), which stores nothing and so cannot race with a server. Log
replicas get 1 GiB of such spare segments and a restart; at a quarter of the rated load they then made no new one.

One worker's files in month-end.toml, on 2 x 2 cores, one run each:

| Run | `images` | `runs` | `journal.2` | Log within `history` | Memory limit |
|---|--:|--:|--:|--:|--:|
| `--scale 0.25 --time-scale 0.015 --data-scale 0.00125` | 3,318 MiB | 789 MiB | 187 MiB | 250 MiB | 307 MiB |
| 500 GB bound, `--scale 0.1 --time-scale 0.01` | 2,172 MiB | 218 MiB | 89 MiB | 100 MiB | 271 MiB |

## Regions that came and went

The region limit followed pinned memory, which moves with every commit. A worker at constant size unmapped and faulted
in two regions a second: 950 page faults, and huge pages turned into small ones. The limit now rises only past a
margin of 3%.

## Receive buffers while catching up

After a stall, workers had turns of 11-14 ms with 600-1,400 faults. A worker that is behind queues the frames that it
scans, and each frame keeps its receive buffer. The heap grew by several megabytes, was trimmed at 3 MiB, and grew
again at the next stall.

| Option | Result |
|---|---|
| Trim the heap at 16 MiB, and map only blocks over 8 MiB | 1,812 faults against 2,577, in one run. Growth still faults, and every thread's heap retains more. |
| Pooled buffers for every read | Not built. Small reads would cycle through megabytes instead of 60 KiB of CPU cache. |
| **A prefaulted pool of 1 MiB buffers, for reads over 60 KiB** | Chosen. An empty pool falls back to the heap. |

The pool takes 1/32 of a worker's memory, at most 8 MiB, from its cache. A worker with under 64 MiB has none.

month-end.toml at `--scale 0.04 --time-scale 0.012 --data-scale 0.001 --tls`, two one-core servers with pools of 4 MiB,
in memory, on a busy Zen 5 VM. One server was stopped four times for 300 ms. Old and new ran side by side, and every
answer was right. Faults of both servers in 9 s, by the faulting function:

| | Before | After |
|---|---|---|
| `memset`, which prepares the buffer for decryption | 5,202, 5,052, 5,057 | 1,492, 378, 245 |
| `memmove` | 27,962, 31,606, 33,675 | 23,535, 35,204, 36,910 |
| Peak memory, MB | 349, 350, 348 | 352, 353, 352 |

In the third pair, 3,111 of the `memset` faults were on pages that had faulted earlier, and none with the pool. Over 99%
of the `memmove` faults were first touches, probably of the growing cache. The machine was too busy to compare latencies.

## Probes kept worker 0 from prefaulting

A one-core server in `bench` had no huge page at all. The leader's reachability probe and the server's check of its own address each connect to worker 0 every second, and every new
connection restarted the quiet time. No test looks at page sizes. In a full-rate profile, worker 0 of each server spent 1.1% more of its time in copies and indexing than the other three.

A new connection now counts as activity only while it is open. That worker needs [2.4% less CPU time](worker-cpu.md#changes), and its cache no longer fills by page faults under the first reads.

## Huge pages for the page table

Every record and read visits the lists of stripes, entries and active pages. With huge pages for them, a worker needed 3.3% less CPU time.

| Option | Why not |
|---|---|
| Always huge | The active pages grow by 20 MB in a burst's first seconds, which would be ten stalls of 6 ms on every worker. |
| `khugepaged`, or a collapse on another thread | The worker waits for the copy, with its faults in the host. |
| Active pages in the arena's slabs | The table and the arena are borrowed separately, so it needs unsafe code throughout. Not built. |
| **Collapse the lists while no client reads, with room for 16 MiB of active pages** | Chosen. |

The unused part of those pages is at most 22 MiB, and the cache loses it. So only a worker with 128 MiB of pages and of arena takes them, and it frees that part once the arena is down to 64 MiB.
Collapsing needs Linux 6.1. On an older kernel only the ranges that were unused get huge pages. After this, a burst's first seconds took about 1,100 page faults a second, most of them in the heap.

## What remains

A backlog beyond the pool still comes from the heap, and so does each scan's 1 MiB filter (190-260 faults in a run).

The first read on an old connection after a quiet second can wait for one fault, while the server is still growing.
A server that restarts under load runs on small pages until its next restart.
