# An upload in progress blocks `archive create` for good

`crashed_primary_has_the_wal_that_the_log_has_trimmed` timed out in CI, and hung in 1 of 70 runs with 24 at once.

**Cause.** The archive's directory disappeared while a replica wrote a staged segment, and `archive create` made a new one. The upload then
created `log/000000000` in it, before its rename failed. With `log/` present, every `archive create` reported a missing identity.

**Fix.** `write_file` checks that its staged file is still under the root before it creates a subdirectory. The window shrinks from a whole
write and sync to the gap between two system calls. Counting only directories that hold an object would close it. No deterministic test covers this.
