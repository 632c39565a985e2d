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

**Not solved: PostgreSQL.** A primary holds its WAL write lock until a flush is saved. Once any flush is stopped, the commit record of a later `DROP TABLE` stays in
its WAL buffers, where neither the compute node nor the leader can see it. So no larger window or reserve helps. Letting every flush through would spend the reserve before
an operator acts. The remedy that remains is PostgreSQL's own: fail the extension of relations with `ENOSPC` while a page server's disk is nearly full, so that the log never has to stop.
That needs a signal from the leader to the preloaded library, and is not built.
