# The scrub skipped older versions

- **Found by:** a model testing disk faults.
- **Symptom:** a damaged, leased version stayed unrepaired until the other copy was gone.
- **Cause:** the scrub read each page only at the received position.
- **Fix:** it also reads the last position before each retained version, and its rate follows the store's size.
- **Test:** `scrub_repairs_an_older_version`.
- **Cost:** one read a day for each retained version.
