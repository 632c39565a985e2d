# A slow copy turned a brief mismatch into a lost page

- **Found by:** a model that tested the fixes for 0.4.0 on real processes.
- **Symptom:** a drain's only source returned wrong bytes for under 1 s, and the attempt then stalled for 30 s. The page was marked as damaged for good.
- **Cause:** the delay ended with the attempt, not with the page's failed read.
- **Fix:** the failed request must have been sent 30 s after the end of the first failed attempt.
- **Test:** `rest_of_a_slow_attempt_does_not_count_toward_the_delay`.
