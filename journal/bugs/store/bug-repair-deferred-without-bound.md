# A constant load deferred a repair for good

- **Found by:** a model testing the known issues
- **Symptom:** Under a load that never fell, the shards of a lost server stayed at one copy.
- **Cause:** New shards were admitted only on spare capacity. Their pending records were also replayed only when no other page was due.
- **Fix:** Once a worker has lacked shards for 30 minutes, it loads them regardless of its CPU and its disk's load, at 16 MB/s or more. Their
  records get every second turn of replay. The timeout exceeds the rated burst of twenty minutes.
- **Test:** `repair_proceeds_after_an_hour_of_constant_load`, `prioritized_shard_catches_up_although_other_pages_are_always_due`.
- **Cost:** After the timeout, repairs and moves slow writers. A restart of the worker starts the timeout again.
