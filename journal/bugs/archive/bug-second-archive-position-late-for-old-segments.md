# `archive position` was up to one clock tick late for log from 0.2.0

- **Found by:** a model that asked for the microsecond before each append.
- **Symptom:** 10% to 28% of the answers included that append.
- **Cause:** such a segment is dated by its modification time, which Linux takes from a clock with ticks of up to 10 ms.
- **Fix:** a modification time counts as 10 ms later.
- **Test:** `position_at_a_time_is_never_late_with_whole_second_timestamps`, whose last case had asserted the late answer.
- **Cost:** such answers are up to 10 ms earlier.
