# A load from the archive held one page's whole history in memory

- **Found by:** a model reading the fixes for `memory_limit`.
- **Symptom:** a server with 96 MiB passed its limit while it loaded a page with 100 MiB of records within `history`.
- **Cause:** a reconstruction bounds its memory by returning fewer pages, but always returned one page whole.
- **Fix:** such a page keeps only its newest intervals. The worker installs those, and asks for the ones before them.
- **Test:** `load_of_a_page_whose_history_exceeds_the_memory_limit_stays_within_it`.
- **Cost:** each further part reads the shard's snapshot and records again. A part holds records of about a sixteenth of the store's memory.
- **Not covered:** a load holds one whole segment, of
  up to 28 MiB, since the segment has one checksum. With batches of 20 MiB in a directory archive, an empty server with the lowest limit, 52 MiB,
  peaked at 47 MiB. [A compressed one is no longer in memory twice](bug-archive-large-segment-held-twice.md).
