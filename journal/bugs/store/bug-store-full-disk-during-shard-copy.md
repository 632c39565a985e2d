# A shard copy filled the disk and stopped writes for good

- **Found by:** a model testing the page store.
- **Symptom:** one server's outage filled the others' disks. Neither its return nor a truncation freed them.
- **Cause:** the copy waited for space without limit, held the horizon back, and kept the loader from acting on a new map.
- **Fix:** a serving worker starts no load from 98% of its usable disk on, and cancels one at 99%. Any other cancels its load on a full
  disk. A new map cancels the load of shards that it has taken away.
- **Test:** `shards_that_do_not_fit_stop_no_writer_and_load_after_a_truncation`.
- **Cost:** shards that do not fit keep one copy, with `repair_deferred`. A cancelled load repeats its unfinished shards.
