# A restart skipped a new epoch's wait for leases

- **Found by:** a model testing the core.
- **Symptom:** a position came 0.1 s after the new epoch began, and a client read the old log's page there.
- **Cause:** every start opened the gate for the stored epoch.
- **Fix:** a start opens it only for the epoch that wrote the last record, which proves that the wait had ended.
- **Test:** `restart_does_not_skip_a_new_epochs_wait_for_leases`.
- **Cost:** up to 1 s after a restart, until the epoch has a record.
