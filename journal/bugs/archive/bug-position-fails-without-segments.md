# `archive position` failed for a restorable time

- **Found by:** a model testing the operator's tools and the clients.
- **Symptom:** "the archive holds no log from before" a time at which the log was idle.
- **Cause:** only the ends of retained segments were candidates.
- **Fix:** the start of the archived log is one too, from the time at which it was recorded.
- **Test:** `position_at_a_time_before_the_first_retained_segment_is_the_log_start`.
- **Cost:** none.
