# A subscription's `too_old` named a wrong oldest position

- **Found by:** a model checking records of requests.
- **Symptom:** `oldest_readable` was 225,913,500 although a subscription from 1,000 worked, so a consumer that resumed there skipped log.
- **Cause:** the error named the start of the replica's own log.
- **Fix:** it names the start of the archived log, if that is earlier.
- **Test:** `subscription_before_the_archived_log_is_told_its_start`.
- **Cost:** one read for each such refusal.
