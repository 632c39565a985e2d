# A replica skipped the new epoch's snapshot, and later began an epoch by itself

- **Found by:** a model that tested release 0.3.0 on real processes.
- **Symptom:** a replica became proven with the ended epoch's state, and began another epoch once it led.
- **Cause:** a recovery from a replica that is copying the log lowers the state's index, and snapshots were compared only by index.
- **Fix:** they are compared by their newest term first. No leader begins an epoch without the command ([design](../../design/log/forced-recovery.md)).
- **Test:** `snapshot_of_a_new_epoch_replaces_a_state_with_a_higher_index`.
