# `get_file_size` returned one copy's permanent error

- **Found by:** a model testing the clients, by reading. Mock servers then showed it.
- **Symptom:** The call failed with `TooOld` or `Corrupt` while the other copy was only starting.
- **Cause:** A permanent error of any worker outranked the retryable ones.
- **Fix:** An error is permanent only if every copy of some shard gives one.
- **Test:** `file_size_fails_for_good_only_if_every_copy_does`.
- **Cost:** While a copy is down, a size behind the horizon fails only at the timeout, with a retryable error.
