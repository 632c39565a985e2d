# A PostgreSQL restore wrote three objects for each commit

- **Found by:** a model testing the operator's tools on S3.
- **Symptom:** With 10 ms of latency, 2,000 commits since the metadata snapshot took 92 s to restore. The restored log then copied
  those objects before it served, so the first `postgres start` failed.
- **Cause:** `RestoredDatabase::upload` stored each batch of the log as an object of its own.
- **Fix:** Batches of whole records are joined into objects of up to 16 MiB, as an import's are. A part of a large record keeps its own object.
- **Regression:** A model testing that fix interrupted a restore, whose repetition used an older snapshot. A short object of the first attempt then hid
  the long one around it, and no node started after the first checkpoint. A read now goes back to an object that has its position.
- **Test:** `restore_joins_the_wal_of_small_commits_into_one_object`, which counted 609 objects without the fix, and `short_object_of_an_interrupted_restore_hides_no_wal`.
- **Cost:** 16 MiB of memory.
