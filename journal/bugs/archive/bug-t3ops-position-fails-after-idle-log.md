# `archive position` failed for a retained time after an idle period

- **Found by:** a model testing the operator's tools.
- **Symptom:** after the log was idle for longer than `retention` and then continued, the time just before the new batch had no position.
- **Cause:** retention deleted the segment that ended at the oldest restorable position, and only that segment's time dated the position.
- **Fix:** retention keeps that segment.
- **Test:** `position_of_an_idle_log_keeps_its_time_when_the_log_continues`.
- **Cost:** one more segment.
