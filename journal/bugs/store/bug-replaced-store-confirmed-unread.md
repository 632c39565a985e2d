# A foreign store of 0.1.0 was confirmed without a page read

- **Found by:** a model testing the page servers' fixes.
- **Symptom:** a server that returned just after its shards were replaced got some back, and served another cluster's pages.
- **Cause:** the comparison took only the shards that the map let the worker serve. It kept those in `leaving` or `loading` unread.
- **Fix:** every shard that the store has at its start is compared or dropped. A drop is committed before the marker is deleted.
- **Test:** `migrated_store_is_compared_although_the_map_does_not_let_it_serve_yet`. No test crashes between the drop and its commit.
- **Cost:** the comparison also reads the shards that are being moved.
