# A copy of an earlier release's directories read its original's pages after a restart

- **Found by:** a model testing the fixes for copied clusters.
- **Symptom:** after the restart that `shard_map_unconfirmed` asks for, the copy returned the original's content for 24 of 40 pages.
- **Cause:** the first start inferred the relocation from the shard map, changed that map, and stored no result.
- **Fix:** it stores a placeholder as the previous address, so every start counts as relocated until the map is confirmed.
- **Test:** `copy_from_an_earlier_release_is_still_relocated_after_a_restart`.
- **Cost:** none.
