# `archive position` was early by an outage if a paused follower uploaded the backlog

- **Found by:** a model testing the operator's tools.
- **Symptom:** only a paused follower had valid keys. After it resumed and the others restarted, the position for a time in the outage was 27 s early.
- **Cause:** the [earlier fix](bug-t3ops-position-early-after-key-change.md) doubted the age of log only until a process first caught up. Log that
  arrived after a pause or a partition counted as just saved, so the uploader asked no peer.
- **Fix:** a follower dates such log by the start of the gap, until it has been current for 2 s. If that makes it overdue, the uploader asks its
  peers, as after a restart. It updates the ages before each upload, because its last sample may precede the pause.
- **Test:** `follower_that_was_paused_during_an_outage_records_the_delay`, and `follower_dates_late_log_by_the_start_of_the_gap` for a partition.
- **Cost:** up to 2 s for each silent peer before an upload that follows a long gap. If no current peer of this release answers, the follower
  can record a delay that did not happen, so the command refuses that time.
