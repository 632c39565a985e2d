# A snapshot omitted pages after its shard moved away and back

- **Found by:** a model testing backups.
- **Symptom:** with no fault, a snapshot lacked 72 of 200 pages. They read as unwritten after a rebuild.
- **Cause:** a page list's cursor was an index into the store's stripe table, which a reload renumbers.
- **Fix:** a shard is listed in the order of a hash of each stripe's first page, and the cursor is that hash, so it means the same in every
  store. Its top bit is set, so an earlier release's cursor restarts the list. A list of several parts is requested twice, and pages that
  only the second pass has are added. Manifests now have `is_verified`. Each shard's first copy replaces a snapshot without it. Restores
  prefer an import, a verified snapshot or the empty start if the log from there has no gap, and retention keeps both. A token for each load
  was considered, but would not protect a caller of an earlier release.
- **Test:** `cursor_continues_the_list_on_a_store_with_other_stripe_indexes`, `log_before_an_unverified_snapshot_is_retained_and_preferred`
  and `unverified_snapshot_is_taken_again_by_a_server_that_starts_empty`.
- **Cost:** 6 bytes of index for each stripe, and about 40 for each stripe of a shard while it is listed. One snapshot of the database after
  the upgrade. An archive that still has its whole log keeps it for up to one more `retention`. Where only an unverified snapshot has a
  shard, it is used as it is.
