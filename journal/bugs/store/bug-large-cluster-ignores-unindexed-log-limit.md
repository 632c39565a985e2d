# Above 40 workers, the log before a truncation had no limit

- **Found by:** a model reading [the limit on unindexed log](bug-unindexed-log-exceeds-disk-reserve.md).
- **Cause:** where reports are infrequent, a limit applies only once it is nearly used. The leader measured that at the worker's received position, where a receive lag is always 0.
- **Fix:** it measures this limit at the saved position.
- **Test:** `unindexed_log_of_a_nearly_full_disk_limits_writers_in_a_cluster_of_any_size`. No real cluster of that size was run.
- **Remains:** the lag can pass the limit for one report interval. Another process can also take at once the space that a worker's lag needs. Only a reserve of the whole lag would prevent that.
