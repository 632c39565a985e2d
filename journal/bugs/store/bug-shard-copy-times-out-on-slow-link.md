# A shard copy never finished on a slow link

- **Found by:** a model reading the code.
- **Symptom:** a wiped server never loaded its shard from a peer whose link carried 37 KB/s.
- **Cause:** one timeout of 5 s covered the 32 intervals of a request, and each retry started over.
- **Fix:** each reply has its own timeout.
- **Test:** `shard_is_copied_over_a_link_that_takes_seconds_for_one_request`.
- **Cost:** none.
