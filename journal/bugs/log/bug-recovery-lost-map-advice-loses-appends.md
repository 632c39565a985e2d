# The advice for a lost shard map lost appends

- **Found by:** a model that tested the fixes for 0.4.0 on real processes.
- **Symptom:** `shard_map_ahead_of_log` said to put back the current disks, while the older ones acknowledged appends. No release has this bug.
- **Cause:** the advice was that of the problems which stop the log.
- **Fix:** it says to keep the disks, and to run `log force-recover`. Stopping the log was rejected as the only remedy, since appends can precede the first report.
- **Test:** `shard_map_that_the_log_lacks_allows_a_forced_recovery`.
