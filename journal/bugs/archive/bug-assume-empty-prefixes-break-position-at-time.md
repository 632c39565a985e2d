# In a versioned bucket, a time mapped to the start of the log

Found by a model testing the archive's reader on real processes.

**Symptom.** `archive position` was a whole retention early, without an error.

**Cause.** Such a bucket still lists directories whose objects are deleted, and the binary search took an empty one for a later one.

**Fix.** The search skips directories before the log's start, and any other empty one. The check for an unused prefix looks for objects instead of directories.

**Test.** `long_lived_reader::time_is_resolved_among_directories_without_segments`, `branch_faults::uploads_of_a_deleted_branch_block_no_cluster_on_its_prefix`.

**Cost.** Retention still lists each such directory in every pass.
