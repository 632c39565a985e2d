# Fenced replicas served again if the archive's new path was not mounted

- **Found by:** a model testing the log.
- **Symptom:** a copy claimed the archive, and the original stored its fence. The original restarted with another path of the same archive, which was not mounted yet,
  and acknowledged an append at positions that the owner had used too. After the mount it stopped, and its record was in no archive.
- **Cause:** a new URL discarded the stored conflict. The replica then took the missing archive for an outage.
- **Fix:** a refused replica keeps a conflict until the archive at the new URL has accepted it. `no_archive` still discards the conflict.
  A relocated replica [waits because of its recorded addresses](bug-moved-replicas-serve-with-unmounted-new-url.md) instead.
- **Failed attempt:** keeping the conflict of a relocated replica too changed the problem that it reports from `archive_unverified` to `archive_diverged`.
- **Test:** `fenced_replicas_serve_nothing_until_the_archive_at_a_new_url_accepts_them`.
- **Cost:** a refused replica serves with a new archive only after `archive create`, and with a corrected URL only once that archive is reachable.
  Meanwhile, the archive's own error is only in the replica's log output.
