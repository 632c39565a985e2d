# A subscription to page changes continued with a gap after an error

- **Found by:** a model testing the clients on real processes.
- **Symptom:** After a range that could not be decoded, the next item began behind it.
- **Cause:** The subscription had already passed that range.
- **Fix:** It stays failed with that error.
- **Test:** `page_changes_never_continue_after_a_range_that_cannot_be_decoded`.
- **Cost:** None.
