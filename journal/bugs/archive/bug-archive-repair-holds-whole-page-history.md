# A repair from the archive held one page's whole history in memory

- **Found by:** a model reading the fix of [the load's bug](bug-archive-load-holds-whole-page-history.md).
- **Symptom:** the repair of a page with more history than `memory_limit` exceeded that limit.
- **Cause:** a reconstruction of selected pages always returned one page whole.
- **Fix:** it returns the newest intervals that fit. The worker installs them, and asks for the history before them. Meanwhile it starts no other repair of that page.
- **Test:** `repair_of_a_page_whose_history_exceeds_the_memory_limit_stays_within_it`: 78 MiB of history, and a peak of 56 MiB.
- **Cost:** each further part downloads the log since the snapshot again. A part has at most 16 MiB of records.
