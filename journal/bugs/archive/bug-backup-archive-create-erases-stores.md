# Intact page servers erased the database after `archive create`

- **Found by:** a model testing backups.
- **Symptom:** page servers that were down during `archive create` dropped every shard when they started.
- **Cause:** the archive started at the saved position, and the replicas took all earlier log for archived. A store behind the trimmed log
  was dropped without any check.
- **Fix:** a new archive starts at the oldest position that a current replica holds, and a replica trims nothing while its archive is
  missing. A store behind the log is dropped only once each shard has another copy at the saved position, or the archive is restorable.
  Until then it reports `store_behind_log`.
- **Test:** `new_archive_gets_the_log_that_a_stopped_server_still_needs` and
  `store_behind_the_trimmed_log_is_kept_until_another_copy_answers`.
- **Cost:** the retained log is uploaded before it is trimmed. One shard without a source delays the rebuild of the whole store.
