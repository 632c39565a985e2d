# An upload in progress blocks `archive create` for good

`crashed_primary_has_the_wal_that_the_log_has_trimmed` timed out in CI, and hung in 1 of 70 runs with 24 at once.

**Cause.** The archive's directory disappeared while a replica wrote a staged segment, and `archive create` made a new one. The upload then
created `log/000000000` in it, before its rename failed. With `log/` present, every `archive create` reported a missing identity.

**Fix.** `archive create` counts only directories that hold an object, as a listing of S3 does. The late upload's rename still fails, since
its staged file is gone. A first fix checked the staged file before creating the subdirectory, which left a window between two system calls.

**Test.** `empty_directories_of_a_late_upload_do_not_block_a_new_archive`.
