# A read reported a final error while the intact copy was only down

- **Found by:** a model testing bad input.
- **Symptom:** `CorruptError`, although the same call succeeded once the other server started.
- **Cause:** a read that timed out returned its round's most permanent error.
- **Fix:** `corrupt` from a round that can be retried becomes `unavailable`, which names both causes.
- **Test:** `corrupt_error_is_retryable_while_the_other_copy_is_silent_or_unavailable`.
- **Cost:** none.
