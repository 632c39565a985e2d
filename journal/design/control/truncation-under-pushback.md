# Truncation while memory stops writers

**Problem.** The append that would free the page index was refused for lack of memory.

Exempting every batch with a truncation would let any writer bypass the limit. Letting a truncation overtake its writer's
earlier appends would lose them as duplicates. So truncations pass the memory and disk limits only, at 64 KiB/s, and page
records in the batch or ahead of it draw on 256 KiB for each shortage.

**Wrong guess.** Admission alone did not restart writers. On a 52 MiB server that stopped at 19,500 sparse pages, memory use
stayed at 0.97 after all but one page were dropped. The page table never shrinks, and empty stripes were released only by a
checkpoint, which needs new log. Stripes are now released when their last version expires, and count as free for new pages.
Compacting the table would renumber pages that the journal names, so it was not built: until new pages reuse the stripes,
the backlog has only the remaining memory, and at least 1/16 of the store's.

A truncation keeps a version of each page for `history`, so it takes memory before it frees any.

The leader remembers 64 outcomes for each writer, so a 65th batch cannot be sent. A client whose full window is pushed back therefore announces
the waiting batch twice a second. If that has a truncation, the leader admits the window.

## PostgreSQL

A primary sends no WAL until its last flush is saved. Once any flush is stopped, the commit record of a later `DROP TABLE` stays in its WAL
buffers, where neither the compute node nor the leader can see it. So no larger window helps.

| Option | Verdict |
|---|---|
| Let every flush use the reserve | Not enough. A bulk load has up to 32 MB in flight, and the reserve is 8 MB for each worker. |
| Fail writes whenever memory or disk space slows writers | Rejected. History and backlog cause that too, and go away by themselves, so a burst would get errors instead of delays. |
| Delay statements instead of flushes | Rejected. They wait with their table locks, which the `DROP` needs. |
| **Fail the extension of tables with `ENOSPC` before live pages can stop the log** | Chosen. It is what stock PostgreSQL does on a full disk. |

Only new pages take space for good. A worker reports a `full_resource` when under 15% of its store's memory remains for the index, or under 2.5% of its disk
(at least 64 MB for each worker) would be free after replay and expiry. It measures its files' allocated blocks for that. The first version counted half of
the history as free, and none of the unused slots: a test then got `ENOSPC` with 71 MB of pages on 192 MB.
The leader names such a worker in its reply to the primary's report, unless the worker will be excluded for a copy with space. The agent then keeps a file
that the library tests at each extension. The heartbeat cannot carry the signal, because it flushes WAL first.

Catalogs and a relation's first 32 pages still grow, because `TRUNCATE` needs them. So does an index under an exclusive lock, where the library lets no I/O fail.

Another process can fill the disk at once. After 2 s without an admitted append, the primary's flushes then count as truncations, and use the reserve.

## Not solved

- Updates can spend that reserve before the `DROP`. Refusing them needs a hook in the executor, and would not stop autovacuum.
- A native writer's truncation behind a batch that cannot fit. No order of admission saves both.
