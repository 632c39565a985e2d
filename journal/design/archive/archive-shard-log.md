# Rebuilding from the archive at 4,000 workers

## Problem

A rebuild read the whole log since its snapshots. With two copies, a worker needs a 2,000th of it.

## Options

Request counts are computed for 15 TB of log and 65,536 shards. Only the last option was built.

| Option | Requests | Cost |
|---|--:|---|
| Sort each 8 MiB segment by shard | 60 million of 128 bytes | Whole-log readers would need an inverse of `split_batch`. |
| Segments of 256 MiB | 2 million of 4 KiB | The same, and replicas' memory. |
| Each worker uploads its own records | about 15,000 | Work on the ingest path, and an unsorted end of 4,000 buffers, 32 GB. |
| **Servers sort chunks of the archived log in rotation** | 240,000 of 32 KiB | A second copy of recent log, and an unsorted end of up to 2 GiB. |

The copy is derived, so segments keep their format, and replace any chunk that is missing or damaged.
Truncations are stored once in the index; in every shard, each would take 3 MB.

## Measured

`rebuild_reads /dev/shm SHARDS 4000 CHUNKS`: uniform records of 130 bytes, a directory archive on tmpfs, one
run each on a busy 32-core VM. The position is the end of a chunk. Both sources gave the same pages.

| Shards | Log | Own share | From segments | By shard | Sorting, one thread |
|--:|--:|--:|--:|--:|--:|
| 65,536 | 4.29 GB | 2.19 MB | 1,966 times, 511 reads | 1.32 times, 68 reads | 175 MB/s |
| 4,096 | 0.54 GB | 0.39 MB | 1,365 times, 64 reads | 1.25 times, 16 reads | 194 MB/s |

The unsorted end is read whole. At 65,536 shards, a rebuild therefore stays within three times its share
only if that share is above 1.3 GB. Sorting 700 MB/s takes four threads in the whole cluster (extrapolated),
which is why it starts at 64 workers.
