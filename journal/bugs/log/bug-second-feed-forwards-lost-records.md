# A feed parent forwarded lost records to a new subscriber

- **Found by:** a model that tested release 0.3.0 on real processes.
- **Symptom:** after an unnoticed rollback, a new subscription at the saved position got the lost change from another client's buffer.
- **Cause:** a source was compared only at the subscriber's position, where both histories agree.
- **Fix:** a parent or a buffer must have the history key that the subscriber has from a replica.
- **Test:** `feed_of_a_lost_history_is_refused_at_the_last_shared_position`.
