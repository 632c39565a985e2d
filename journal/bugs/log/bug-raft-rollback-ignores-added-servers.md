# Older disks ignored the page servers that were added after the copy

- **Found by:** a model that tested release 0.3.0 on real processes.
- **Symptom:** the log continued from older disks, and `status` exited with 0, although running page servers had a lost record.
- **Cause:** the leader dropped the report of a worker that its shard map lacked before it compared the histories.
- **Fix:** the comparison comes first. A worker with a newer shard map than the log gives `shard_map_ahead_of_log`, which permits a forced recovery. A log with a recorded loss changes no shard map.
- **Test:** `rollback_of_a_majority_stops_the_log_and_its_remedies_lose_no_further_record`, `shard_map_that_the_log_lacks_allows_a_forced_recovery`.
- **Rejected:** taking the newer map as a recorded loss. Older disks can publish a map before the evidence arrives, which would then stop the current disks.
