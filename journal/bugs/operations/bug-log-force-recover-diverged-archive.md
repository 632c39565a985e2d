# Forced recovery proceeds against a different archive

- **Found by:** a model testing the log service.
- **Symptom:** The page servers were emptied, and then the replicas refused the archive.
- **Cause:** The command compared only the ends of the two logs.
- **Fix:** It first compares the checksum of each archived segment after the survivor's saved position, with
  `compute_log_checksum`.
- **Test:** `archive_with_another_batch_than_the_survivor_is_refused`.
- **Cost:** One more method, and the download of those segments.
