# Keeping the whole page server within its memory limit

## Problem

The store counts its own memory, and the steady runs stayed under the limit. Runs with random faults did not:
183 of 151 MB after a partition healed, and 153 of 134 MB after a rebuild from the archive.

## A wrong guess: aligned allocations

glibc is known to fragment under aligned allocations, and every I/O buffer is one. Aligning the buffers inside plain allocations did not help (208 and 138 MB, against 175 and 140 MB without it), so that change was dropped.
It was right for another symptom: see the slow growth below.

## Causes

`/proc/PID/smaps` at the peak showed two things.

1. After a rebuild, the heaps of threads that had ended held 35 MB. glibc raises its `mmap` and trim thresholds to the largest block freed so far.
2. After the partition, the worker's own heap held 60 MB. A worker that catches up indexes much faster than it replays, so hot pages collect chains of hundreds of thousands of records, and replay gathered each chain in memory.

## Changes

- Fixed `M_MMAP_THRESHOLD` and `M_TRIM_THRESHOLD`.
- A worker that is more than 2 MiB of its own records behind lets urgent replay finish after each 2 MiB. It must do that replay before it serves in any case.

Together they gave 131 of 151 MB and 103 of 134 MB on the same two fault schedules. They were not measured apart.
The store has since also bounded what one replay task gathers.

## Read overload

With 140,000 reads a second offered to one busy core, the process reached 251 of 224 MB. Halving the reply memory did not help (230 and 253 MB).
A page-fault profile named two other things: each backlogged connection's receive buffer grew to 512 KiB, and thousands of requests entered its queue at once when their position arrived.
With both bounded, the peak is 209 and 211 MB.

## Slow growth over repeated bursts

Over 18 bursts with an archive, TLS and a real disk, the peak rose from 173 to 185 MiB, 0.3% past the limit. A temporary
counting allocator and `mallinfo2` showed no leak: live heap bytes were the same at the same point of every burst. glibc's
arenas grew around them. An aligned request needs a free chunk that is larger than itself, so a freed I/O buffer cannot serve
the next one, and the small version lists of active pages settle in the gaps. On tmpfs, buffers never leave their pool.

Each row is eight bursts of `repeated-bursts.toml` on a 4-core VM, with only the named change. The limit is 185 MiB.

| Change | Servers | Arenas, with 19-27 MiB in use | Peak resident |
|---|---|---|---|
| None | 2 | From 40 to 49 and 61 MiB | 176 and 190 MiB |
| jemalloc, preloaded | 2 | | 166 and 167 MiB |
| mimalloc 2.0, preloaded, one burst | 2 | | 202 and 214 MiB |
| **Buffers aligned inside plain allocations** | 4 | From 36 to 39-43 MiB | 166 to 169 MiB |
| **The cache yields to measured memory**, five bursts | 2 | 49 and 57 MiB | 169 MiB |

jemalloc was not chosen: it copies a growing vector where glibc remaps it, and the index is a vector of up to gigabytes.

The shares of the budget are estimates, and each of the faults above was one that was wrong. So every worker now also reads
the process's resident size on its 10 ms tick, and caps its cache and resident journal to leave 16 MiB free.

A mistake: all rows but the fourth ran with a bug that made idle workers spin, because the binary went to the machines before
its tests had run. It ended the mimalloc run, and wasted a rehearsal.

## The `lazy` policy

With `lazy` on hot-page.toml the peak was 503 of 434 MB. The profile showed 135 MB in blocks of 16 to 256 KiB: without a chain
limit, an old position is up to 128 KiB of records from its image, and hundreds of reads gathered their own copies in turns.
A read that needs more than one gathering step now starts over later while other reads hold 2 MiB. That alone gave 386 MB,
with 28,700 failed reads against 26,100 (one run each, one server on a busy machine).

## One slow write

Once the log fed a subscriber faster, the slow-disk test peaked at 135 to 172 of 134 MB. `smaps` every 2 ms showed journal regions.
A segment is evicted only after every earlier write has completed, while ingest stopped only on the bytes of unfinished writes. So a
single delayed write let the journal grow without bound. Ingest now also stops while the journals alone exceed the limit.

## Active pages

Found by reading: the table of active pages never shrank, and all of it counted as pinned. After a backlog that reached
pushback by memory, writers would have stayed slowed until a restart. Maintenance now compacts the table while its unused part
is above an eighth of the store's memory, which ordinary bursts do not reach.

## The budget

`crates/page-server/src/memory.rs` divides `memory_limit`. Each connection gets an equal share of the reply memory, and its socket is not read while that share is full, so a client that never reads costs a fixed amount.

## The shares of the limit

Of `memory_limit`, the process keeps 20 MiB. Each worker gets an equal share of the rest: a sixth of it (12 to 256 MiB) for
connections, 5 MiB for snapshots and the remainder for its [store](store-design.md#memory). Workers also measure the resident memory of
the process, and shrink their caches to keep 16 MiB each free.

Connections with reads to serve share the memory for replies; idle ones take none. Those that have read 256 pages get four fifths
of the turns' pages while newer ones also wait. Only 16 newer ones receive in a turn. A connection whose socket is full gets no turn. When the buffers of waiting
connections exceed half of the memory for connections, the worker resets the one that has waited longest.
