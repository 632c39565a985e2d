# A replica did not start if opening a segment failed with `EIO`

- **Found by:** a model reading the fix of bug-unreadable-block-stops-replica-start.md. A model testing the log reproduced it with `strace`.
- **Symptom:** the replica exited, although its peers had the log, and the same error from a read makes it copy theirs.
- **Cause:** `DiskFile` replaced the error with a message, which lost its number.
- **Fix:** the message keeps the original error, and the log counts it as a media error. A file that cannot be opened is still removed, and the copy uses other file names.
- **Test:** `failed_open_is_a_media_error_only_if_the_device_failed`.
- **Cost:** a transient error of this kind at the start costs a copy of the log. If the file system cannot even look the file up, the replica still exits, and needs an empty directory.
