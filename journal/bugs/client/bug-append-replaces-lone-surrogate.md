# Invalid UTF-16 was saved as U+FFFD

- **Found by:** a model testing the core.
- **Symptom:** `append --records` saved other bytes than the file's.
- **Cause:** the decoder replaced invalid input.
- **Fix:** every text file with invalid input is refused.
- **Test:** `invalid_utf16_is_refused`.
- **Cost:** none.
