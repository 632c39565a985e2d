# `archive position` read a time with an offset as UTC

- **Found by:** a model testing the operator's tools and the clients.
- **Symptom:** `09:37:06.8+02:00` gave the position of two hours later.
- **Cause:** after a fraction of a second, humantime accepts any offset and ignores it.
- **Fix:** an offset other than `+00:00` is refused, as it already was without a fraction.
- **Test:** `time_with_a_utc_offset_is_refused`.
- **Cost:** none.
