# The exact page cache and its feed

## Problem

An engine that cached pages had to subscribe to the whole log, decode its records, and get the races right: 48 x 350 MB/s in the burst.

## The feed

| Option | Cost for each client |
|---|---|
| Page id and position of each record | 28 of 130 bytes; the ids alone are 15% |
| Page servers track what each client caches | Few bytes, but a client needs progress from every worker before it may use a position, and each worker keeps state for each client |
| **Variable-length distances and blocks, with the current file and 256 recent ones implied** | 5.1-5.2% of the log, measured with frame headers, on 100,000 pages of one file |

Files with random 128-bit ids cost 20 bytes at their first use in a frame, so a log that changes another such file with most records exceeds a tenth.

The changes of a frame are one ordinary entry. So the [tree of subscribers](../log/feeds.md) forwards them unchanged, and the replicas send the feed twice. I had planned four
page servers as relays, but read nodes needed the tree anyway. A replica of 0.2.0 ignores `page_ids_only`, so the frames carry a marker.

## The cache

An entry has a range: from the last change that the page server stated, to the next change that the feed shows. An open entry is valid up to the feed's end, or its own read's position.
Closed entries stay until eviction, since they serve older positions.

- **A fill that races with the feed.** Registering reads in flight misses a change that arrived before the read began, which is common for a read at an older position. So the cache keeps the
  leader's table of recent changes, and a fill is open only if that shows no change after its position. What the table forgets closes the entry.
- **A feed behind the reader.** A client's own commit arrives before the feed has it. A read of a cached page waits up to 1 ms, or 2 ms with the timer. After a timeout, no read waits for 100 ms.
- **Another history.** The cache belongs to one history key, which each read and each frame must have. A hit needs the same epoch lease as a read.
- **The last change** comes from the store's reconstruction, rounded up to the shard's oldest readable position. The simulator checks the page at that position too.
  It needs a new frame kind, which the client sends only once `cluster_version` is 3.

A client's own writes are not applied to its cache: only native records could be.

## Measurements

`measure_caches.rs` checks every read against the acknowledged records.
So far it has run only on saturated CPUs, at a load average of 100, where 48 clients reached 7 MB/s and 7,000 reads a second.

| Goal | Two runs |
|---|---|
| No stale page | 0 of 106,784 |
| A feed under a tenth of the log | 5.1-5.2% |
| At most four feeds from the replicas | 2 in eight of nine samples, and 4 in one |
| Reads spared | 0.2-0.4%, with reads that took 130-180 ms at p50. That says little about a machine with spare CPU. |

At 35 MB/s and 25,000 reads a second on 50,000 pages, at a load average of 70-77, three alternating runs of 6 s gave:

| 48 clients | MB/s | Read p50 | Clients' CPU | Hits | Most feeds from the replicas |
|---|---|---|---|---|---|
| Without caches | 34.0-34.7 | 10-15 ms | 5.2-6.4 s | | |
| With 16 MiB each | 15.7-24.9 | 470-665 ms | 15.4-16.7 s | 1.4-1.5% | 3, 8 and 11 |

No page was stale. The feed costs each client about 130 ns for each record, which would be a third of a core in the burst. A cache of 1 byte
slows the run as much, and 8 clients keep the rate, so the likely cause is that CPU time on a saturated machine. Members that lag fall back to the
replicas, which misses the goal of four feeds. Two other runs failed, with a timeout and with an unconfirmed epoch. Hits are rare because
pages change ten times as often as all clients together read them. The burst itself is not measured.
