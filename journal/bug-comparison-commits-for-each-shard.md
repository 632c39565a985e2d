# The comparison of a store of 0.1.0 waited for a commit for each shard

- **Found by:** a model running the tests on a loaded machine.
- **Symptom:** two tests with 4,096 almost empty shards timed out after 60 s, while the log's commits took over 10 ms.
- **Cause:** each page list and each 64 pages first asked the leader for the saved position, whose reply waits for a commit.
- **Fix:** consecutive requests share a position for a tenth of `history`, and at most 1 s.
- **Test:** `server_is_not_ready_until_its_migrated_store_is_confirmed` and `forced_recovery_does_not_wait_for_the_comparison_of_a_migrated_store`.
  They fail without the fix only on a slow disk.
- **Cost:** none.
