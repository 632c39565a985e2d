# Keeping the whole page server within its memory limit

## Problem

The store counts its own memory, and the steady runs stayed under the limit. Runs with random faults did not:
183 of 151 MB after a partition healed, and 153 of 134 MB after a rebuild from the archive.

## A wrong guess: aligned allocations

glibc is known to fragment under aligned allocations, and every I/O buffer is one. Aligning the buffers inside plain allocations did not help (208 and 138 MB, against 175 and 140 MB without it), so that change was dropped.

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

## The budget

`crates/page-server/src/memory.rs` divides `memory_limit`. Each connection gets an equal share of the reply memory, and its socket is not read while that share is full, so a client that never reads costs a fixed amount.
