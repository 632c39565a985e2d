# `archive position` was early by an outage that a restart ended

- **Found by:** a model testing the operator's tools.
- **Symptom:** after 30 s of rejected keys and a rolling restart with new ones, the position for a time in the outage was 31.7 s early.
- **Cause:** only processes that could not write the archive knew of the delay. The first restarted follower uploaded the backlog, and left the record
  to the leader, whose restart discarded it.
- **Fix:** the uploader records a delay before it uploads. Log from before it had caught up counts as overdue, unless a current peer's new status
  field `overdue` shows that it is recent.
- **Test:** `follower_that_restarts_to_end_an_outage_records_the_delay`.
- **Cost:** one write before a late upload, and up to 2 s for each silent peer before a process's first upload. While every peer runs an earlier
  release, a restarted uploader can record a delay that did not happen, so the command refuses that time.
