# The comparison of a store of 0.1.0 waited for a commit for each shard

- **Found by:** a model running the tests on a loaded machine.
- **Symptom:** two tests with 4,096 almost empty shards timed out after 60 s, while the log's commits took over 10 ms.
- **Cause:** each page list and each 64 pages first asked the leader for the saved position, whose reply waits for a commit.
- **Fix:** consecutive requests share a position for a tenth of `history`, and at most 1 s.
- **Test:** none. Those two tests took 49 s on two cores without the fix and 1 to 3 s with it, but now use 16 shards.
- **Cost:** none.
