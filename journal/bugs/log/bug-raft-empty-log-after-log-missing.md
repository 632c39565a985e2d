# The remedy for `log_missing` could not begin an empty log

- **Found by:** a model that tested release 0.3.0 on real processes.
- **Symptom:** after the witnesses were deleted and the replicas restarted, all stayed `stale` with `log_file_damaged`.
- **Cause:** the first start on the empty directory wrote a vote file, so the second took the previous disk's mark for damage.
- **Fix:** a directory that has never had a segment or a trusted vote is empty at every start.
- **Test:** `empty_directories_begin_a_log_after_a_restart_beside_the_old_marks`.
