# PostgreSQL redo, one page at a time

## Problem

A page server must rebuild one PostgreSQL page at one LSN within a read's latency. PostgreSQL's redo works on whole records
and shared buffers. Neon runs it in a separate process, at about 19 us a request before any record is applied.

## Decisions

**A batch is raw WAL.** Positions count batch bytes, so keeping page headers and padding makes positions equal LSNs, and a read
node gets its WAL back unchanged. Stripping them would have saved 0.3% of the bytes and needed a map between positions and LSNs.
The cost is that a segment switch ships up to one segment of zeros. The cutter ends batches at page boundaries inside that
padding, and a written WAL page never starts with zeros, so a new cutter can resume there without state.

**A payload is one block reference.** It holds the opcode, the reference's id, its own data, the main data and the other
references' block numbers. Redo is then a match on (opcode, reference id). We did not translate records into our own page
operations on the log replica: a translation bug would be stored, while a redo bug can be fixed and replayed. Heap main data is
cut to 14 bytes, since old rows for logical decoding can be megabytes.

**Pages are equal in every byte, the free gap included.** Zeroing the gap and tuple padding would have been as easy, but then no
page could be compared with a standby without masks, and the masks hide the LSN, lock bits and the all-visible flag.

**Bounds checks everywhere, no `unsafe` in redo.** Release builds abort on a panic, and a saved record would abort every restart.
All offsets from a record or page go through `bytes.rs`.

## What the tests found

| Test | Finding |
|---|---|
| Consistency images | The hash meta page's `pd_lower` was 4 bytes short: the C struct has trailing padding. |
| Stock standby | Deleting an index item left a different stale line pointer in the free gap. The masked comparison passed. |
| Writing the standby test | With `full_page_writes = off`, a hint record names a page but has no image. It would have marked that page as failed. |
| Mutations | Two payload kinds claimed to initialize their page and did not. Real WAL has neither. 22.8 million later mutations found no panic. |

Two differences were PostgreSQL's own. 18.6's GiST delete redo sets a flag that its primary does not; we follow the standby.
`CREATE DATABASE` logs visibility map pages with their contents as the hole, so a standby has fewer bits than its primary.

A wrong guess: `recovery_target_action = shutdown` does not write dirty buffers, so the standby's files were stale. A session
would have set hint bits. The test now promotes a copy, and a failing `recovery_end_command` stops it after its checkpoint.

## A second review

A model that had not written the code read every redo routine beside PostgreSQL 18.6's, and found no difference. The GiST flag is
`F_TUPLES_DELETED`, which only `pageinspect` reads. The test had masked it on every GiST page; it now requires it after a delete
record and compares it everywhere else. The review's findings were around redo:

| Finding | Fix |
|---|---|
| Right after an import, the stream had no WAL to compare, and accepted a clone with the same system id and timeline. A test reproduced it. | Compare the last segment, imported WAL included. Checking only the first record's back link would pass for two idle servers, whose records have equal offsets. If the log ends at a segment boundary and the primary has removed that segment, there is still nothing to compare. |
| A backup with a missing or truncated file was imported, and its pages were absent. | Check lengths against `backup_manifest`. Page checksums already cover the contents. |
| A capture starts with 16 MB of padding, so the load test in CI and the first phase of month-end replayed almost no records. | Preload the first segment. |
| The import read and wrote 8 KiB for each WAL record: 25 to 27 s for a backup with 450 MB of WAL. | Group 128 MiB of WAL by page, rewrite pages on every core, and upload WAL concurrently: 6.5 to 7.1 s. The three were not measured apart. Most of the remaining CPU time is the kernel's. |

## Names and positions

| surgepage | PostgreSQL |
|---|---|
| Position | LSN. A record's position is its end, which is also the LSN that it puts on a page. |
| File id | Database, tablespace, relation file number and fork: 32 bits each, from the high bits down. `RelationFile` converts. |
| Batch | The raw WAL between two record ends, page headers and padding included. `WalCutter` finds those ends in a stream. |
| Absent page | A block that no record or backup has written, or that was truncated or dropped. Inside a relation's size, it is all zeros. |

## What is replayed

All 71 record types that change a page:

| Resource manager | Types | Resource manager | Types |
|---|---|---|---|
| Heap and visibility map | 13 | SP-GiST | 8 |
| B-tree | 14 | GiST | 4 |
| Hash | 13 | BRIN | 6 |
| GIN | 9 | Sequence, generic, and page images (plain, pglz, LZ4, zstd) | 4 |

Relation creation and truncation, drops in commit and abort records, and `DROP DATABASE` change which pages exist from
their LSN on. Older LSNs stay readable. Every served page has a valid data checksum. The commit log, multixacts and other
files that are not relations are left to PostgreSQL's own recovery.

A page equals that of a stock standby at the same LSN, in every byte. The exceptions:

| Exception | Reason |
|---|---|
| Free space map pages can be older or absent. | PostgreSQL does not log them, and corrects them as it goes. |
| Empty pages at a relation's end, and visibility map pages without any bit, can be absent or zeros. | PostgreSQL does not log the extension of a relation. |
| GiST's `F_TUPLES_DELETED` is set as 18.6 sets it; 18.7 never does. | The WAL does not name its release, and no release reads the flag. |
| An unlogged relation has only its init fork. | It writes no WAL. |
| Without data checksums and `wal_log_hints`, `pd_checksum` is set anyway, and an all-visible heap page has a later LSN. | Redo assumes PostgreSQL 18's default, which has checksums. |

A standby itself differs from its primary in hint bits, command ids and B-tree vacuum cycle ids, and its sequences are up
to 32 values ahead.

## Refusals and failures

A refused batch is not saved, and its error names the cause and the LSN.

| Cause | Remedy |
|---|---|
| `wal_level = minimal` | Use `replica` or `logical`, and import again. |
| WAL of another major version, system id or timeline | Connect to the server whose backup was imported. |
| A wrong CRC, page address or link to the previous record | The WAL is damaged. |

A record that does not fit its page, such as an update of a missing row, makes reads of that page fail from its LSN until
an image replaces the page. Other pages and the log go on.

Two kinds of record from a streamed primary are saved, so that its commits go on, but cannot be replayed. The stream logs an
error, no compute node becomes the primary, and an import refuses them.

| Record | Effect | Remedy |
|---|---|---|
| `CREATE DATABASE ... STRATEGY FILE_COPY`, `ALTER DATABASE ... SET TABLESPACE` | The copied pages are absent. `get-page` and read nodes refuse that database, and base backups fail. A program that reads pages itself must check that block 0 of its relation 0 (`RelationFile::get_file_copy_marker`) is unwritten. | Copy it with `STRATEGY WAL_LOG` and drop it, or import again. |
| A custom resource manager's. Generic WAL, as of `bloom`, works. | Read nodes stop. | Remove the extension, and import again. |

## Tests

```sh
cargo test -p surgepage-postgres
POSTGRES_REGRESS_DIRECTORY=/tmp/postgresql-18.6/src/test/regress cargo test -p surgepage-postgres -- --ignored
```

The tests find PostgreSQL 18 or install 18.6 with micromamba. Without either they are skipped with a message, unless
`CI=true`. The second command needs an absolute path to PostgreSQL's source, with `regress.so` built.

| Comparison | Workload | Size | Record types |
|---|---|---|---|
| Each record's result with its `wal_consistency_checking` image, hints masked | `tests/wal/sql` | 114,000 records | 71 |
| | pgbench | 33,000 records | 10 |
| | A ledger with secondary indexes and `VACUUM` | 71,000 records | 27 |
| | PostgreSQL's regression suite | 2.2 million records | 62 |
| Every page with stock recovery stopped at 20 random LSNs and the end, unmasked | The first three, `full_page_writes = off` | 91,000 pages | |
| The same at 4 random LSNs and the end | The first three, with pglz images | 26,000 pages | |
| Mutated records, payloads and pages cause no panic | `tests/wal/sql` | 570,000 mutations | |

The masks are those of PostgreSQL's own check. The regression suite moves a database to another tablespace, and the test copies
those pages itself.
