# The cost and the rate of log uploads

## Problem

At 350 MB/s, a directory archive took 182 to 243 MB/s, for 4.4 to 5.6 CPU seconds a gigabyte. A real burst would have left 130 to 200 GB unarchived.
The goal is a lag under 10 s at twice that rate, and 2.5 s/GB. One copy, one checksum and the write into a file in memory give a floor of about 1 s/GB.

## Compression

Zstandard 1.6.0 on a busy Intel Xeon VM, the best of three runs. Each cell is the stored size and the CPU seconds for each GB. The WAL is PostgreSQL 15's, from pgbench at scale 5.
The synthetic log has the workloads' record headers and sizes.

| 8 MiB of | Level 1 | -1 | -3 | -5 | A sample of 64 KiB, at level 1 |
|---|---|---|---|---|---|
| WAL of the initial load | 2.8%, 0.6 | 2.8%, 0.5 | 4.7%, 0.4 | 6.4%, 0.4 | 3.5%, 0.01 |
| WAL after a checkpoint, mostly images | 10.6%, 1.1 | 12.9%, 0.9 | 19.7%, 1.4 | 20.1%, 1.3 | 13.0%, 0.02 |
| WAL with few images | 28.9%, 2.1 | 31.7%, 1.9 | 37.2%, 1.7 | 42.0%, 1.5 | 30.9%, 0.02 |
| The synthetic log | 88.6%, 2.6 | 88.6%, 1.6 | 89.6%, 1.1 | 92.2%, 0.9 | 88.6%, 0.02 |
| Random bytes | 100%, 0.3 | 100%, 0.3 | 100%, 0.2 | 100%, 0.2 | 100%, 0.00 |

| Option | Verdict |
|---|---|
| Level -3, the first guess | It halves the time only on the synthetic log. Real WAL grows by 29 to 86%, for at most a fifth less time. |
| Skip some bodies after a discarded frame | Not built. Every writer would keep state, and equal bodies could become different objects. |
| **Level 1, if a sample of 1/32 saves a fifth** | Real WAL keeps its size. The synthetic log is stored plain, and so grows by 13%. |

The sample has 16 slices at uneven offsets, because a constant stride sees the same part of every page. In a block of 32 KiB, a sample of 2 KiB underestimates the saving of WAL by 6 to 10 points.
It costs 0.35 s/GB in place of 2.6 where it refuses, and adds 15 to 30% where it does not. For a snapshot's 256 KiB it adds about 5%.

## The pipeline

- The uploader waited for its last upload whenever less than a segment was left, and then checked the archive with about seven requests in turn. A replica keeps 64 MiB, or 0.18 s of the burst,
  in memory, so on S3 most log was read back from the disk. Now it waits for the next segment while uploads are in flight, and checks the owner and other uploaders beside them, once a second.
- Without those pauses, `list_segments_after` would never have ended on the other replicas: it listed until it found nothing new. It now ends with the directory that it has listed.
- A directory takes up to eight segments at once, [if it is fast enough](../../bugs/archive/bug-slow-directory-gets-three-uploaders.md), since a network file system needs a round trip for each 256 KiB. They get their names in log order, so a crash still leaves no gap there.
  The first version let them appear in any order, as on S3, where a gap can make `log force-recover` refuse a survivor.
- Each batch of uploads had new buffers, and each compressed object a new one. Their page faults cost more than the copy. The uploader now reuses them.
- A dropped uploader cancels its uploads, whose buffers were otherwise unbounded while one upload after another failed and others stalled.
- Every replica read all log again for the segments' checksums. It now combines them from those that an entry has for its batches.

## The question for a large machine

Do the uploads keep up with 350 and 700 MB/s on a directory and on S3, and which priority of their threads keeps commit p99 at that of a run without an archive? The log needs five dedicated CPUs, and SeaweedFS up to eight.

**Only the rate at 350 MB/s was answered.** All runs but the first pair below had 5 to 48% steal, also without an archive, so they say nothing about latency. They ran 2c5c8c66, before the ordered publication and the window, on AMD EPYC VMs.
CPU time is that of the archive's threads on all three replicas.

| Archive | Build | Steal | Saved, MB/s | Longest lag in the load, s | CPU s for each saved GB |
|---|---|--:|--:|--:|--:|
| SeaweedFS, 200 ms for each request, 50 MB/s for each connection, 1 request in 200 stalled; half of the log compresses | 66eeb32a | Under 1% | 347 | 4.7 | 4.3 |
| The same, at the same time | New | Under 1% | 347 | 3.2 | 2.6 |
| SeaweedFS alone, the workload's log, with the preload's upload in the CPU time | New | 29% | 237 | 5.3, with the last segment's wait | 2.7 |
| A directory in memory, whose old files were deleted | 66eeb32a | 37, 25% | 255, 306 | Not reported | 3.1, 2.3; it may have left log unarchived |
| The same | New | 23, 36, 25, 38, 32% | 348, 307, 255, 211, 338 | 0.3 | 1.9, 2.0, 1.8, 2.1, 1.6 |
| A directory in memory that keeps its files, 12 s | 66eeb32a | 45, 47% | 126, 118 | Not reported | 6.3, 6.5 |
| The same | New | 45, 47% | 112, 113 | 0.5 | 4.9, 5.0 |
| The deployed run, shortened to 12 s | New | 5.7% | 231 | 0.2 | 2.6 |

In the last run, 45% of these threads' samples were the kernel's first touch of new pages for the archive's files, which a VM makes slow. Without them the uploads cost 1.3 s/GB.
Two runs offered 700 MB/s, of which the log saved under 300, so that rate is unconfirmed. Real WAL with few images should cost about 2.8 s/GB: 2.1 for its compression.

**Priority.** Three runs changed it every second. These are the medians of the commit threads' run-queue time, in cores, at 25 to 38% steal. Runs without an archive had 1.3 to 1.65 beside the first two.

| Upload threads | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| **Default** | 1.81 | 1.94 | 2.32 |
| `SCHED_BATCH` with a slice of 30 ms | 1.80 | 1.96 | 2.09 |
| Nice 10 | 1.72 | 1.82 | 2.15 |
| `SCHED_IDLE` | 1.53 | 1.63 | 1.97 |
| Default, and slices of 0.7 ms for the commit threads | 1.55 | 1.82 | 2.11 |

The priority is unchanged. `SCHED_IDLE` helps most, but on full CPUs it starved the old uploader down to 127 MB/s, and an archive that falls behind is a risk to records. Repeat this without steal.

## The replicas' other work

A profile of the shortened deployed run is as flat as [before](../log/commit-tail.md#one-thread-for-each-stage): the cipher, socket copies, wake-ups, and splitting records. Nothing in it was changed.
The block that 0.4.0 added to each log write is about 1% of a write of 350 KB, and the whole copy into the log's files takes 0.09 cores. The scrub reads 5 MB/s. Each replica that does not upload spends about 0.04 cores on verifying segments.
