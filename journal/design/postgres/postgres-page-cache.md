# A page cache and read-ahead on compute nodes

Runs were on an 8-core VM that also ran the log, both page servers and stock PostgreSQL. Steal was 0.1-8%, so most are void as
absolute latencies, and a difference under 20% means little. Times are in ms. A model designed and reviewed everything here.

## Problem

`compute_bench queries` took 3 to 19 times as long as on stock with its data in the kernel's page cache, and each repeat of an index
scan wrote 1.6-3.9 MB of WAL. A page from a page server has no hint bits, so every read set and logged them again.

A miss took 115-175 us. Its floor is a loopback round trip with one page, 60-90 us, and stock's cached read takes 2 us. No cheaper
miss could close that gap.

## Design

| Option | Verdict |
|---|---|
| Keep pages in the sparse relation files | Not built. Eviction and invalidation would be a hole punch each, and replay could not afford one for each record. |
| Shared memory | Not built. It could not shrink under memory pressure, and would only duplicate `shared_buffers`. |
| Slots in unnamed files, with an index in shared memory | Chosen. The kernel caches them as it does a stock server's files. |

- **No LSNs in the cache.** It is a disk below shared buffers: writes replace entries and replay removes them.
- **A fill carries a ticket** from a logical clock, and each hash bucket remembers its last invalidation. Reserving slots instead
  would hold them across the network, and in another process for read-ahead.
- **Invalidation at extension**, not at truncation or drop. One hook covers every way in which a block number returns.
- **A checksum in the index.** After a failed writeback, a slot could hold an older version with a valid page checksum.

## Each change by itself

| Change | Measured on | Before | After | Kept |
|---|---|---|---|---|
| Cache | Warm range scan | 1,853-2,033 | 197-323, no WAL | Yes |
| | Warm random lookups | 14,882-16,929 | 943-963, no WAL | |
| | Warm sequential scan | 588-716 | 143-151 | |
| | Order entry, 8 clients, tps | 1,288-1,496 | 1,981-3,039 | |
| | `pg_restore` | 8,425-12,146 | 8,459-12,080 | |
| Its cost | Cold range scan | 2,141-2,421 | 1,983-2,912 | |
| | Cold sequential scan | 474-610 | 427-924 | |
| | Replay on a read node, MB/s | 288-345 | 275-310 | |
| Read-ahead | Cold range scan | 1,983-2,912 | 284-330 | Yes |
| A backend polls for a missing page | 2,000 cold lookups | 589-695 | 427-519 | Yes |
| Three page threads, not one | Cold sequential scan | 399-759 | 352-551 | Yes |
| A 1 MiB socket buffer | Cold sequential scan | 399-759 | 305-500 | Yes |
| Vectored replies | Cold sequential scan | 411-977 | 399-759, with less steal | Yes |
| One multiplication for 16 bytes | Checksum of a page, us | 0.62 | 0.26 | Yes |
| A backend reads cached pages without an I/O worker (cb145fe) | Warm bitmap scan | 245-263 | 191-307 | No |
| Four I/O workers, not eight | Warm bitmap scan | 245-263 | 98-165 | Yes |
| Their cost | Cold sequential scan | 411-454 | 563-833 | |
| `io_combine_limit = 512kB` | Cold sequential scan | 379-587 | 653-1,309 | No |
| `wal_buffers = 16MB` with `wal_writer_delay = 10ms` | `pg_restore` | 8,459-12,080 | 6,721-9,077 | Yes |

The warm figures of the cache include read-ahead, which a hit never starts. The last row's two settings were not separated, and its
second run also has the rows above it.

## Wrong guesses

- Wake-ups were 60% of a warm bitmap scan's profile, so reading in the backend looked certain to win. It lost the parallelism of the
  workers' copies and checksums. Fewer workers sleep less, which is probably why four beat eight.
- The sweeper first stored a page like a write, with a ticket from after its read. A truncation and an extension in between would
  have cached a dropped page. Reading the code found it, and no test reaches it.
- `pg_restore` and order entry were expected to be limited by the overlay's hole punching, which has under 2% of the samples. They
  wait for WAL flushes. Evicting a dirty page needs a majority's round trip, where stock needs a local sync.

## Cold scans

These runs were on 12 reserved CPUs of a busy 32-core Intel VM, three of each in turn. Each query shows one change.

| Query | Cause | Change | Stock | Before | After |
|---|---|---|---|---|---|
| Sequential scan | A process may pin only its share of the buffers, 45 pages here, so it had one or two reads of 32 pages in progress. Eight I/O workers gained nothing. | A worker's long read claims the next 4 MiB in shared memory, and the agent fills the cache. | 287-307 | 571-1,135 | 257-266 |
| Range scan | Each page got hint bits, a WAL record and a second write to the cache. | The agent sets `HEAP_XMIN_COMMITTED` on all-visible heap pages. | 210-249 | 353-373 | 247-273 |
| Bitmap scan | One miss for each page. | Only the hint bits apply. | 273-530 | 576-760 | 566-592 |

The hint bits had been left out because they rest on one flag. But `VACUUM` sets that flag only if every tuple has the hint, and a primary's
sequential scan already trusts it without any check. The hint does not skip the snapshot's test, so it is right on a read node too. It also
spares page servers a rewrite of each scanned page, and read nodes its invalidation.

A detector in each I/O worker cannot work, since each sees a quarter of the reads. Without claims, the others would fetch the same pages again.

## Cold random reads

A miss takes 130-170 us, and stock's read of this disk 55. No cheaper miss closes that gap, but a page in a reply of 64 costs about 5 us. So the second miss
in an extent requests the rest of it, without waiting. Three runs of each, on 12 reserved CPUs of a busy machine:

| Change | Query | Stock | Before | After |
|---|---|---|---|---|
| The second miss requests its extent | 10,000 lookups | 705-864 | 1,754-2,129 | 415-677 |
| | Bitmap scan | 262-542 | 598-785 | 1,145-1,358 |

The bitmap scan lost, because all I/O workers waited for one extent at a time. A worker now also requests the next eight. Two later series:

| Query | Stock | Node | Ratio |
|---|---|---|---|
| 10,000 lookups | 874-1,374; 811-824 | 467-723; 384-590 | 0.50; 0.57 |
| Bitmap scan | 286-706; 257-505 | 357-505; 311-359 | 0.78; 0.83 |
| Range scan | 219-256; 179-188 | 381, 248, 254; 419, 205, 221 | 1.21; 1.53 |
| Sequential scan | 256-272; 235-272 | 242-253; 183-206 | 0.94; 0.78 |

The first range scan of a series is the first query after the load, and is always slower. That was not traced. It took 321 ms before this change, in one run.

| When | Verdict |
|---|---|
| While the cache has unused slots | Rejected by calculation. Uniform reads of 3 TB would fill 64 GB after 1.2 million misses: seven times the page servers' load, from every restarted node at once, for pages that are never read. |
| **If the database fits in the cache, and for at most its size in each run** | Chosen. The node would fetch those pages anyway, and replay cannot make it fetch them again and again. |

A larger database keeps the cost of single misses. The size is that of the node's metadata snapshot.

## Not done

- A miss still passes through the agent. A client in each backend would need its own connections, shard map and TLS.
- Order entry on 3 GB filled the 24 GB disk, 14.5 GB of it with the two stock servers. The run in the manual has 1.2 GB.
- Requests already carried the last written LSN.

## Planted bugs

Each invalidation rule has a scenario that fails without it. With fills that ignore their tickets,
`range_scans_see_whole_transfers_before_and_after_a_promotion` failed in three of three runs. Without invalidation on writes, the
regression, read-node, fault and promise tests failed. Without it on replay, the read-node and promise tests did.
