# Skipping records on read nodes

Runs were on reserved CPUs of a busy 32-core Intel VM (2.1 GHz). Equal runs differ by up to two times, so each row alternated both versions.

## Problem

A read node replayed 190-236 MB/s of small records, against a burst of 350. It holds almost none of their pages, but PostgreSQL still
copied and decoded each record, and updated its shared positions. The library then opened the relation, locked the mapping partition and
invalidated the cache, again for each record. PostgreSQL's share alone allowed only about 340 MB/s.

## Options

| Option | Verdict |
|---|---|
| Cheaper steps for each record | It cannot pass PostgreSQL's share. |
| The agent removes records from the stream | It does not know which pages are in buffers at replay time, and the node's WAL must stay whole for standbys and a promotion. |
| **The redo hook reads on in the reader's WAL page** | Chosen. It decodes only headers, and moves the reader past a run of records. |

A run holds the mapping locks of up to 32 pages, so a page costs one lookup and one invalidation however many records it has. It never waits
for one of those locks. PostgreSQL still gets records that may conflict with a snapshot, those that cross a WAL page, and any with a page in buffers.

- The CRC is checked, for 5-12% of the time. When its receiver has failed, recovery reads `pg_wal` past the received end.
- `replayEndRecPtr` moves before the read position. A base backup's WAL ends there, and would otherwise end before its pages.
- The start of a node uses the same runs, without locks.

## Each change by itself

| Change | WAL | Before | After |
|---|---|---|---|
| Runs, in MB for each CPU second of the startup process | pgbench's transactions | 128 | 225 |
| | Bulk settlement | 131 | 271 |
| The same from the log to the end of replay, MB/s | Bulk settlement | 190-236 | 309-405 |
| No sync of the control file | Bulk settlement, with 50,000 accounts in buffers | 630 syncs of 2.6 ms in 122 MB | None |
| Decoding into the caller's array, and remembering the forks' lengths | Bulk settlement, MB/s | 309-405 | 422-430 |

The first two rows ran while the machine was at its busiest, and the last compares runs that were half an hour apart.

The sync was a bug. Before a node evicts a page that replay has changed, PostgreSQL writes the control file, by its absolute path, and the
library took any such path for a file that outlasts the node. It showed only on a node whose queries had loaded pages: replay fell to 70-88 MB/s.

## Small transactions

pgbench's WAL replayed at 139-254 MB/s. Each sixth record is a commit, which ended a run, so almost every record needed its own lookup and invalidation.

Alternating runs differed by 50% at a load average of 90. So several read nodes with different libraries received one backlog of 82-107 MB while paused, and
their startup processes then replayed it at the same time on one CPU. Figures are MB for each CPU second, and compare only within a row. Queries had loaded 200 rows before each backlog.

| Change | WAL | Before | After | Kept |
|---|---|---|---|---|
| Commits are replayed after their run, instead of ending it | pgbench | 247, 173, 203 | 262, 180, 210 | Yes |
| With that, a pruning joins a run if its horizon precedes every snapshot | pgbench | 216, 267, 277 | 287, 345, 371 | Yes |
| Runs of 32 pages instead of 12 | pgbench | 287, 345, 371 | 304, 361, 382 | Yes |
| A mask of block numbers before the search of the run's pages | pgbench | 280, 248, 311, 245 | 292, 251, 320, 257 | Yes |
| A prefetch of the cache's bucket | pgbench | 292, 251, 320, 257 | 302, 262, 336, 268 | No: 4% for an intrinsic and a read outside the lock |
| The first four together | pgbench | 210, 179, 220, 165 | 292, 251, 320, 257 | |
| | Bulk settlement | 669, 625 | 638, 592 | |
| An eviction includes the visibility map pages that a record only implies | Bulk settlement, with such a page in buffers | 96, 92 | 876, 608 | Yes |

- The wrong guess was that commits alone ended the runs. Each transaction also pruned a page, which was a snapshot conflict.
- A late commit is safe, because its transaction looks in progress meanwhile, as it does to any older snapshot. The oldest xmin includes it, so no pruning passes it.
- The last commit in the received part of a WAL page goes through PostgreSQL. After the hook, PostgreSQL takes `pg_last_xact_replay_timestamp` from the record that it passed in.
  With `recovery_min_apply_delay`, every commit does.
- The last row was a bug that the benchmark's first backlog never shows. An update that clears one map bit locks the map pages of both its heap pages, but names one.
  The other was never evicted, so redo fetched every heap page that followed.
- Rejected: a shared filter of the pages that may be present. On a warm node the changed pages are the present ones, and its bits could never be cleared.

## What stands in the way

Two libraries with wrong results give the floors for pgbench's WAL. They ran in turn with the code before the table above, which had 187, 263 and 247.

| Floor | MB for each CPU second |
|---|---|
| PostgreSQL's own reader and its commits, with no redo or check of any page | 321, 386, 286 |
| Runs without any lookup or invalidation, ending at each commit | 299, 391, 430 |

So PostgreSQL's own replay does not reach 400 MB/s of such WAL on this CPU, and the library is now about level with it. Lookups and invalidations are still 40% of the samples, most of it
cache misses and atomic instructions. With bulk settlement the profile is flat.

From the log to the end of replay, on 12 reserved CPUs, two series of `compute_bench read-nodes` gave 471-651 and 508-576 MB/s of bulk settlement, and 196-299 and 192-272 with `--small-transactions`.
That node has pgbench's branches in its buffers, so a record of most transactions still needs redo. No primary on those CPUs wrote over 113 MB/s, so lag at 400 MB/s was not measured.

## Test

`page_cache::read_pages_after_skipped_run` updates 400 cached pages, and returns a stale sum if either path omits its invalidation.

`skipped_runs` fails if every pruning joins a run, if one commit in 50 is dropped, or if the last commit joins a run.
