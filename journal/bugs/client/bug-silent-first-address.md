# A name whose first address was silent could not be reached

- **Found by:** a model reading the code.
- **Symptom:** every connection attempt timed out on the first address. It was shown with sockets in a test, not with a resolver.
- **Cause:** the addresses were tried in turn, under one timeout.
- **Fix:** the next attempt starts after 100 ms, while the earlier ones continue.
- **Test:** `silent_address_does_not_hide_the_next_one`.
- **Cost:** none.
