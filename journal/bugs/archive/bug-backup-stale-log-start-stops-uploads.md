# Expired log was taken for lost log

- **Found by:** a model testing backups.
- **Symptom:** after a bucket had refused writes but accepted deletions, uploads never resumed and nothing was restorable.
- **Cause:** segments were deleted although the write of `log-start` had failed, and no pass repeated it.
- **Fix:** every pass derives `log-start` from the oldest segment that is still needed. If none is, the newest expired segment stays.
- **Test:** `log_start_is_recorded_once_the_store_accepts_writes`.
- **Cost:** an idle archive keeps one expired segment.
