# The horizon is past the recovered log

- **Found by:** a model checking a record of clients' requests.
- **Symptom:** New positions were `too_old` at once.
- **Cause:** The survivor had the state of a snapshot that was ahead of its log.
- **Fix:** A new epoch lowers the horizon and the applied position to its start.
- **Test:** `new_epoch_is_applied_to_a_snapshot_that_is_ahead_of_the_log`.
- **Cost:** None.
