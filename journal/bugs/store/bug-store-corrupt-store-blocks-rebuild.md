# A corrupt store's files blocked its rebuild

- **Found by:** a model testing the page store.
- **Symptom:** on a disk that was over half full, 24 of 32 shards never loaded.
- **Cause:** `worker-N.corrupt` kept the space, and no problem named it.
- **Fix:** on a nearly full disk the worker deletes that directory, once each missing shard has another copy or the archive is restorable. A
  second corrupt store no longer overwrites the first.
- **Test:** `corrupt_store_is_deleted_for_its_rebuild_only_once_another_copy_answers`.
- **Cost:** the files are then not available for diagnosis.
