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
- A directory takes eight segments at once, since a network file system needs a round trip for each 256 KiB. They get their names in log order, so a crash still leaves no gap there.
  The first version let them appear in any order, as on S3, where a gap can make `log force-recover` refuse a survivor.
- Each batch of uploads had new buffers, and each compressed object a new one. Their page faults cost more than the copy. The uploader now reuses them.
- A dropped uploader cancels its uploads, whose buffers were otherwise unbounded while one upload after another failed and others stalled.
- Every replica read all log again for the segments' checksums. It now combines them from those that an entry has for its batches.

## The question for a large machine

Do the uploads keep up with 350 and 700 MB/s on a directory and on S3, and which priority of their threads keeps commit p99 at that of a run without an archive? The log needs five dedicated CPUs, and SeaweedFS up to eight.
