# How fast a server loads from the archive

The goal is 500 MB/s for each server. The first figure was 60, but it came from the development profile, a load average of 90 and only 300 MB, so it mostly measured the start.

## Method

A release build on six 2.1 GHz Xeon CPUs, shared with SeaweedFS and a proxy that adds 20 ms to each request. All files are in memory. One server with 2 GiB for each worker is wiped, and timed until
it logs its last `loaded shards`. Half of each page and of each record is random. Records have 135 bytes; half follow a Zipf distribution, and the rest are uniform.

| Case | Before, MB/s of pages | After |
|---|---|---|
| One worker, 2 GB in 4,096 shards, no log | 366, 405, 408 | The same path |
| Four workers, 3 GB, no log | Not run | 1,030, 1,054, 1,093 |
| One worker, 2 GB, and 1 GB of log since the snapshot | 170 | The same path |
| Four workers, the same | 312 | 308, 314 |
| One worker, the same in 3 shards of 670 MB, which is a shard of 3 TB | 46, 46; 16,300 GET, 3.5 GB | 98, 100, 102; 1,050 GET, 1.5 GB |

A gigabyte of pages costs 2.3 CPU seconds: half to download, decompress and copy, and half to checksum and write. So a core's limit is 430 MB/s. The store and the proxy take 1.8 more on the same CPUs,
so the limit of this machine is 1,460 MB/s, and four workers reach 72% of it.

## Changes

| Change | Result |
|---|---|
| A shard that exceeds the memory is read in parts. Each part downloaded the whole shard, without read-ahead after the first. The manifest's page lists now select a part's blocks and its end, and a record outside the part costs no lookup. | Kept: 2.2 times as fast. Restores, exports and the repair of single pages use the same code. |
| Compute the next shard while the worker installs one. | Removed: 387, 395 and 484 MB/s against 366, 405 and 408. A server's workers already use its cores. |
| Split the temporary file by part, so that each record is read once. | Not built. Its runs would shrink from 110 to about 10 kB, so a real disk would need as many reads. |

## What stands in the way

**The log since the snapshot.** It costs one worker 7 CPU seconds for each gigabyte. With four it costs 14.5, so about 2.5 of them are paid by every worker, which downloads, decompresses and splits the
whole log. With 16 workers, 3 TB and 1.5 TB of log, that is 3,750 s for each worker, against 860 s for its pages and 850 s for its own records: about 270 MB/s for a server of four, extrapolated. Parts of large shards add to that.

The index already has the log by shard. A load from its runs would read only a worker's share, and needs no new format. The parts of a large shard must then be ranges of stripe hashes instead of page ids,
and truncations must apply to each page, since a run is not in log order. It would replace `shard-log/`, though not the temporary file, because the index may trail.
