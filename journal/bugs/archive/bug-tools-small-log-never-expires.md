# With default settings, retention deleted nothing until 1 GB of log

- **Found by:** a model testing the operator's tools.
- **Symptom:** a database of 1 MB had 63 MB of archived log after 15 retentions, against a bound of 18 MB.
- **Cause:** a snapshot was due only after `min_snapshot_distance` of log, and retention deletes no log without a newer snapshot.
- **Fix:** once any log has expired, the distance is at most the log of one retention. It stays at least the database's size, so the snapshots stay within the bound too.
- **Test:** `expired_log_makes_a_snapshot_due_below_min_snapshot_distance`.
- **Cost:** each worker also reads the retention's start when it checks the archive's identity.
