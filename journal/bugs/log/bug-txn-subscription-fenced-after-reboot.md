# After a reboot of the log, a leader change fenced subscriptions that had received nothing

- **Found by:** a model that tested release 0.3.0 on real processes.
- **Symptom:** a subscription ahead of its replica got a permanent `Fenced` from the next one.
- **Cause:** the client derived its origin from a replica that had not reached the position. Replicas tolerate that guess only if no reboot lies between.
- **Fix:** the client keeps the origin that a source stated once it had saved the position, and sends none before.
- **Test:** `origin_is_taken_only_from_a_replica_that_has_saved_the_start`.
