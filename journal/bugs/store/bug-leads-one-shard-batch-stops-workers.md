# One batch of new stripes in one shard stopped the cluster

- **Found by:** a model testing real processes.
- **Symptom:** 50,000 new stripes in one shard were admitted. Its two workers stopped inside the batch, before any truncation.
- **Cause:** workers scale their headroom as if new pages were spread evenly, and the leader had one total.
- **Fix:** the estimate of a batch, and the running total, are at least each worker's own part times its scale factor, less 256 KiB for chance. A total for each worker would have needed samples by position for each.
- **Test:** `large_batch_in_one_shard_must_fit_in_its_worker`, `small_batches_in_one_shard_get_only_the_memory_of_its_worker`.
- **Cost:** if workers hold only some shards, the leader hashes each new page's stripe again. This was not measured.
