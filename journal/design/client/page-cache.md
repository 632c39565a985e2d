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

- **A fill that races with the feed.** Registering reads in flight misses a change that arrived before the read began, which is common for a read at an older position. So the cache keeps a
  list of recent changes, and a fill is open only if that has no change after its position. What the list forgets closes the entry.
- **A feed behind the reader.** A client's own commit arrives before the feed has it. A read of a cached page waits up to 1 ms, or 2 ms with the timer. After a timeout, no read waits for 100 ms.
- **Another history.** The cache belongs to one history key, which each read and each frame must have. A hit needs the same epoch lease as a read.
- **The last change** comes from the store's reconstruction, rounded up to the shard's oldest readable position. The simulator checks the page at that position too.
  It needs a new frame kind, which the client sends only once `cluster_version` is 3.

A client's own writes are not applied to its cache: only native records could be.

## Measurements

`measure_caches.rs` checks every read against the acknowledged records.
Its first runs were on saturated CPUs, at a load average of 100, where 48 clients reached 7 MB/s and 7,000 reads a second.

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
pages change ten times as often as all clients together read them.

### The cause of the slow reads

The feed's task took up to 128 frames in one poll, which is tokio's budget, and over 10 ms in a burst. With 48 such tasks on a few cores, each step of a read waited for all of them, and so did
the renewal of the epoch lease. Now a feed yields after 250 us. It then falls behind instead of the application, and after 2 s the cache starts again empty.

| Change | By itself |
|---|---|
| A list of recent changes instead of the leader's hash table, whose update missed the CPU cache for each record | No resolved gain: 15.0-15.3 s of CPU against 13.8-16.2. The table was a wrong guess on 50,000 pages; the cost was the lookup of entries that were already closed. |
| An index of only the open entries | 35 ns for each record before, and 20 after |
| Decoding field by field instead of an enum | 23 ns before, and 14 after |
| The yield | At 100 and 200 MB/s and a load average of 180, all four runs failed without it, with an unconfirmed epoch. With it, all four finished, at 64 to 112 MB/s. |

The [feed's tree](../log/feeds.md#members-without-enough-cpu-time) changed too.

### Results

The 48 clients share one process, and 12 CPUs of a 2.1 GHz Intel Xeon VM with their cluster. Builds had no LTO. No page was stale in any run.

| MB/s and reads a second offered | Build | MB/s | Read p50; p99, ms | Clients' CPU, s | Hits | Feeds from the replicas |
|---|---|---|---|---|---|---|
| 35 and 25,000, for 6 s | No cache | 34.8 | 0.25; 0.7 | 7.1 | | |
| | 1770c04f | 35.0, 35.0 | 0.4; 1.5, 1.6 | 23.3, 20.3 | 0.2% | 2 |
| | 527f9939 | 34.9, 35.0 | 0.4; 1.4, 1.4 | 18.7, 17.2 | 0.2% | 2 |
| 10 and 100,000, half of them ranked independently of the writes | 527f9939 | 10.0 | 0.8; 2.0 | 27.4 | 17.9% | 2 |
| 350 and 25,000, for 4 s | No cache | 329 | 0.7; 99 | 7.7 | | |
| | 1770c04f | 157 | 265; 2,940 | 49.6 | 1.0% | 2, 4, 5 |
| | 527f9939 | 301 | 79; 507 | 26.4 | 0.5% | 2, 2, 2 |

A feed that keeps up is 4.4 to 5.0% of the log. **In the burst these caches did not keep up**, and took only a quarter of their feed: 48 of them need about five cores for
the records alone, or a tenth of a core each. The burst with 250,000 reads a second was not run. On shared CPUs, 8 runs that offered 100 to 350 MB/s beyond what the machine could do had at most
2, 2, 3, 3, 4, 5, 5 and 6 feeds, so **the limit of four still fails in a deep overload**. The 11 feeds did not repeat with 1770c04f either, whose highest count was 5; four of its runs failed outright.
