# Forced recovery ignores archived log after a gap

- **Found by:** a model testing backups.
- **Symptom:** The recovery began, and then every request failed because the archive held more.
- **Cause:** The command used the end before the first gap, and the replicas the end of the last segment.
- **Fix:** Both use the last segment.
- **Test:** `archived_log_after_an_upload_gap_is_refused`.
- **Cost:** Such a cluster needs a restore.
