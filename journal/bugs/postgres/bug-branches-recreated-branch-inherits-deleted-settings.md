# A re-created branch got the deleted branch's settings

- **Found by:** a model that tested the fixes for 0.4.0 on real processes.
- **Symptom:** a running branch was deleted and created again. Its new primary had the old one's `pg_hba.conf` and `ALTER SYSTEM` values.
- **Cause:** the old primary took the new identity for that of `archive create`, and uploaded its metadata there.
- **Fix:** a node adopts another archive on its URL only once the log's leader has verified it, as for another URL. That alone was not enough, because `put_object` follows a changed identity. It and `delete_object` now refuse another import, restore or branch.
- **Test:** `primary_writes_nothing_into_an_archive_that_its_log_refuses`, `handle_of_a_deleted_branch_changes_no_object_of_the_next_one`.
- **Cost:** each deletion of a named object reads the identity.
