# The archive reader's limits, and its shared scan of unindexed log

## Problem

A read scanned all unindexed log since its snapshot by itself. Once that exceeded the cache, 32 reads at different stages evicted each other's segments, and every other read queued behind them.
A branch computed each page from its start again whenever the archived end moved. Queued reads, unsent replies and pipelined requests had no bound in bytes.

## The scan

One task downloads the next segments of the scan with the earliest virtual finish time: the bytes scanned at its arrival, plus its own length. It parses them once for every scan that has reached them.
A waiting scan holds only its page. Log that exceeds the cache is neither hashed nor cached. A read starts from the newest cached version of its page, if there is one.

| Option, judged on paper | Problem |
|---|---|
| Share downloads only through the cache, as before | With first-come permits, reads at different stages never meet. |
| One pass at a time for all waiting reads | A read of 10 MB waits for a pass over 10 GB. |
| Shortest remaining scan first | Short reads starve long ones. |
| A circular scan that a read joins anywhere | It must buffer the page's later records, which can be half of the log. |
| A Bloom filter for each segment | With 1% false positives, 256 waiting pages still need 92% of the segments. |
| The oldest read drives the scan | Its cancellation cancels the download of all. |

A scan still takes time in proportion to the unindexed log. Only the index bounds that.

## The limits

| Resource | Limit | Beyond it |
|---|---|---|
| Queued requests | 8 KiB for each page permit, and half of that for one connection | Refused at once |
| The wait to start | 1 s | Refused. A request has no deadline, so this drops the work of callers that have left. |
| Started pages | 384 to 8,192 | Connections take turns. |
| Pages that have run for 1 s | Two thirds of those | Refused, so a third remains for fast reads. |
| Unsent replies | 64 KiB for a connection; twice the started pages for all | It starts no read; the longest stalled one is reset. |
| Cache and log tail | What the process measures as spare, from 8 and 4 MiB up to a quarter and an eighth of the stores' memory | Eviction; a read waits for the archive. |

A started read is not cancelled, since the manual promises that it is finished for the retry. Holding its permit until the reply has left the socket was rejected: paused clients would hold every permit.

No wait forms a cycle. A request waits for its position without a page permit. A search permit is never held during a scan or a read of the source. A full tail waits only for the archive, and for reads that already have their tail.
The stores never wait for the reader, whose caches yield to their indexes and to jobs that wait for memory.

## Measured

Two servers of 256 MiB with a directory archive and TLS took 30 MB/s of 125-byte records on 8,192 pages for 22 s, beside 100 single reads a second with a timeout of 10 s. A model of the pages checked every answer, and none was wrong.
The host had 8 CPUs and a load average of 70 to 90, so the times show only the order. These runs precede the reuse of buffers and the larger number of started pages.

| Reads | Build | CPUs | Answered of 2,000 | p99, s | Peak, MiB |
|---|---|---|--:|--:|--:|
| A branch's newest position | Before | Four, without the builds | 667 | timeout | 1,148 |
| | After | The same | 2,000; 2,000 | 3.0; 1.6 | 229; 211 |
| | Before | Shared with builds | 266 | timeout | 507 |
| | After | The same | 346 | timeout | 222 |
| Random old positions | Before | Shared with builds | 327 | timeout | 230 |
| | After | Four, without the builds | 2,000 | 5.0 | 208 |

The reader's thread has a low priority, so on full CPUs it still fails. Reading 18.5 GB took the reader and the blocking pools 23 CPU seconds, in which page faults of new buffers were prominent. So a pass now reuses its buffers.
With both servers wiped behind 900 MB of log on the shared CPUs, every read with a timeout of 2 s still failed.

The final build, with the faster index, ran once each on the four CPUs of a quieter host. It answered all reads: the branch's at a p99 of 0.45 s, and the old ones at 0.07 s. The first build answered 1,167 old reads there.
The branch's run read 36.8 GB in 26 CPU seconds of the reader and the pools: 0.7 s for each GB, against 1.25 before the reuse of buffers.
