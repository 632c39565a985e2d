# An upgrade adopted another cluster's store of 0.1.0

- **Found by:** a model reviewing the store; a model testing backup and restore reproduced it.
- **Symptom:** the server returned the other cluster's page.
- **Cause:** a version 1 manifest names no owner and no origin, and the migration gave it both unchecked.
- **Fix:** a migrated store stays marked until a sample of its pages, and of each other copy's, is equal on both. Clients are kept out
  meanwhile, for at most 10 s. After a difference the server refuses to start until the operator decides, since either copy may be the
  foreign one.
- **Limit:** the fix is partial. A store without a reachable second copy is served, because data of 0.1.0 must open, and a difference
  outside the sample is missed. Formats other than `native` need half of the sample to differ, because their redo changed between releases.
  Only a rebuild of every store would be a proof.
- **Test:** `migrated_store_is_refused_if_it_differs_from_the_other_copy`, and the marker in
  `version_1_directory_needs_its_lineage_file_only_until_its_first_commit`.
- **Cost:** up to 10 s at the first start after a migration.
