# `archive position` was early by the length of an outage

- **Found by:** a model testing the operator's tools and the clients.
- **Symptom:** for a time 15 s into an archive outage, the position lacked about 290 batches.
- **Cause:** a segment is dated by its upload, and a late upload looks like an idle log.
- **Fix:** replicas record each range that is over 3 s overdue under `delays/`, and the command fails for such a position. Refusing after
  every long gap between uploads was rejected, because it would refuse idle logs.
- **Test:** `position_of_a_time_inside_an_outage_is_refused`.
- **Tester:** a model testing the fix found that the command still answered during the outage, and that a follower's restart recorded
  a false delay. It now asks reachable replicas, and only a restarted leader counts older log as overdue. The tests are
  `uploads_and_snapshots_resume_when_the_archive_accepts_writes_again` and `restart_of_a_follower_is_no_upload_delay`.
- **Cost:** a new kind of object, which older releases ignore. Log that is unarchived when a leader starts counts as overdue. Delays before
  the upgrade are not recorded.
