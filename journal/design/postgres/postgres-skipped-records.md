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

A run holds the mapping locks of up to 12 pages, so a page costs one lookup and one invalidation however many records it has. It never waits
for a lock. PostgreSQL still gets commits, records with a snapshot conflict, those that cross a WAL page, and any with a page in buffers.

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

## What stands in the way

With bulk settlement the profile is flat: decoding and CRCs 30%, reading the WAL 9%.

pgbench's WAL does not reach 400 MB/s, and PostgreSQL is not the limit. A node with 32 MB of buffers replayed 254, 174 and 139 MB/s of a backlog in its `pg_wal`,
against 138, 61 and 39 before, while the machine's load doubled and queries loaded more pages. In the last run the library had 34% of the samples, its lookups and locks 23%, PostgreSQL 27% and the kernel 13%.
Each sixth record is a commit, which ends a run, so almost every record needs its own lookup and invalidation.

Untried: a shared filter of the pages that may be in buffers or in the cache, which a reader sets before it takes the read position. A record
that misses the filter would need no lock, lookup or invalidation.

## Test

`page_cache::read_pages_after_skipped_run` updates 400 cached pages, and returns a stale sum if either path omits its invalidation.
