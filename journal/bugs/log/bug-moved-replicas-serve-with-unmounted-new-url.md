# Replicas that moved at once served without a claim if the archive's new path was not mounted

- **Found by:** a model testing the log.
- **Symptom:** copied directories started at new addresses, where the same archive had another path that was not mounted yet. The copy and its original acknowledged
  appends at the same positions. After the mount, the copy stopped, and its records were in no archive.
- **Cause:** a new URL discarded the recorded addresses of a relocated replica, on the assumption that it led to a copy's own archive. The replica then took the missing
  archive for an outage.
- **Fix:** a relocated replica keeps those addresses, so it serves only once the archive at the new URL has accepted it.
- **Test:** `replicas_that_move_at_once_serve_nothing_until_a_new_archive_url_is_checked`.
- **Cost:** a copy with a new archive serves only after `archive create`.
