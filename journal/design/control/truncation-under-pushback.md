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
