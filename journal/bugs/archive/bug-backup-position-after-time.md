# `archive position` was late on S3

- **Found by:** a model testing backups.
- **Symptom:** the position included appends from 0.5 s after the given time.
- **Cause:** S3 rounds modification times down to whole seconds.
- **Fix:** a whole-second timestamp counts as the end of that second.
- **Test:** `position_at_a_time_is_never_late_with_whole_second_timestamps`.
- **Cost:** the result can be up to 1 s earlier on S3.
