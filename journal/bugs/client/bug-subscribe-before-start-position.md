# A subscription that every replica refused never failed

- **Found by:** a model testing the operator's tools and the clients.
- **Symptom:** `subscribe(0)` on a restored cluster gave neither a batch nor an error.
- **Cause:** a heartbeat preceded each refusal, and reset the count of refusals and the timeout.
- **Fix:** failures count until the subscription advances or is at the end of the log.
- **Test:** `refusals_after_heartbeats_end_the_read`.
- **Cost:** none.
