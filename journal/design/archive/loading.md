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
| A server's workers share each segment's download while it is in one of their buffers. A worker that finds a segment decoded catches up with the one that decodes it. | Kept: see below. It needs no memory, and does nothing for workers whose snapshots are over a buffer apart. |
| Split the temporary file by part, so that each record is read once. | Not built. Its runs would shrink from 110 to about 10 kB, so a real disk would need as many reads. |

## Sharing the download

`measure_archive DIR --page-servers 1 --cores-per-server 4 --memory-per-core 2GiB --database-mb N --log-mb N/2 --rebuild-count 3 --no-copies`, built without LTO, on six idle CPUs. The time runs from the start of the process until it is ready.

| Pages, MB | Seconds | MB/s | Downloaded, MB |
|---|---|---|---|
| 1,600, without sharing | 4.50, 4.73, 4.68 | 345 | 2,414 |
| 1,600 | 4.12, 3.95, 3.88 | 402 | 1,240, which is each byte once |
| 1,800 | 4.62, 4.51, 4.58 | 394 | 1,400 |
| 450 | 1.74, 1.79, 1.81 | 253 | 360 |

The last two give 0.85 s for the start, and 484 MB/s for further pages. The first page came after 0.38 to 0.42 s in all twelve runs. With 512 MiB for each worker and no sharing, only one segment is in flight, and 1,200 MB took 5.3 s.

## What stands in the way

**The goal of 500 MB/s is missed with half as much log as pages, and met without log.** The store is not the limit: alone it serves 4,200 MB/s on twelve CPUs, at 1.5 CPU seconds for each gigabyte.
In a profile of the load, a third of the six CPUs was idle, so their limit is about 600 MB/s. A worker's loading thread first files all the log, and then alternates with the worker, one shard at a time.
Of that thread's time, 19% goes to splitting and filing records, since every worker still parses the whole log, 13% to copies, 10% to decompression, and about 20% to the page faults of new buffers.

The index already has the log by shard. A load from its runs was not built: it would remove the repeated parsing, under a fifth of the time at four workers, but more in a cluster whose servers each need a small part of the log.
It would read only a worker's share, and needs no new format. The parts of a large shard must then be ranges of stripe hashes instead of page ids,
and truncations must apply to each page, since a run is not in log order. It would replace `shard-log/`, though not the temporary file, because the index may trail.
