# A page that was damaged on every copy stayed corrupt

- **Found by:** a model reading the journal.
- **Symptom:** the page was `corrupt` until the operator rebuilt its servers, although the archive had it.
- **Cause:** a repair asked only peers.
- **Fix:** pages that no peer provides are reconstructed from the archive, up to 256 in one download. The live log then brings them to the
  worker's received position, since replay keeps adding damaged versions to a page that is being written. A page that an unverified snapshot
  lacks is not repaired, because that snapshot may have skipped it.
- **Test:** `version_that_is_damaged_on_every_copy_is_repaired_from_the_archive_or_the_log` and
  `repair_from_the_archive_includes_the_records_that_are_not_archived_yet`.
- **Cost:** each attempt downloads the log since the shards' snapshots. Failed attempts are up to 30 s apart.
