# A page server of an ended epoch stopped all appends

- **Found by:** a model that tested release 0.3.0 on real processes.
- **Symptom:** after a forced recovery, a server returned with dropped records. Every append failed, and `status` advised restoring the old log disks.
- **Cause:** its position was compared with the log's end before its epoch was.
- **Fix:** a report of an ended epoch gives only `store_diverged`.
- **Test:** `worker_of_an_ended_epoch_stops_no_rebooted_log`. `page_server_with_records_of_a_lost_log_is_named` had asserted the stop, and now asserts an append.
