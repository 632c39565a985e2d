# The log was trimmed behind a copy that was still loading

- **Found by:** a model testing the core.
- **Symptom:** under `no_archive`, the log was trimmed while an empty server had 8 of 64 shards. The loss of the source then lost pages.
- **Cause:** an empty store skips to the saved position and reports it as its checkpoint.
- **Fix:** without an archive, a checkpoint counts only if its worker durably holds every shard that it serves.
- **Test:** `log_without_an_archive_is_not_trimmed_behind_a_copy_that_is_loading`.
- **Cost:** under `no_archive`, the log grows during a rebuild, and stops writers if it fills.
