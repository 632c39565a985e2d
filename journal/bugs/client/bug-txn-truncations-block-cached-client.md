# Truncations of many cached files blocked every read of a client

- **Found by:** a model testing the clients on real processes.
- **Symptom:** Dropping 50,000 cached files delayed an unrelated read by up to 6 s.
- **Cause:** Each truncation of a cached file scanned all entries, under the cache's lock.
- **Fix:** The entries are also indexed by page id, and leave that index when a truncation closes them.
- **Test:** `truncation_visits_only_the_entries_that_it_closes`.
- **Cost:** An ordered index of pages in place of one of files.
