# A snapshot whose manifest was lost was not taken again

- **Found by:** a model reading the code.
- **Symptom:** the loss was reported, but the shards had no replacement until their next regular snapshot.
- **Cause:** a worker remembered the start of each shard's snapshot, and never looked it up again.
- **Fix:** it forgets them seven times in each `retention`, and at least once an hour.
- **Test:** `snapshot_whose_manifest_is_lost_is_taken_again`.
- **Cost:** each worker reads its shards' manifests that often.
