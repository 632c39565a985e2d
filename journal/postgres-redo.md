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
