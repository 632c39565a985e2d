# `get-page --position` failed because one copy lagged

- **Found by:** a model reading the code.
- **Symptom:** with a short `position_wait_timeout`, the command reported a saved position as not yet received, although the other copy had it.
- **Cause:** the position may never arrive, so the command ended at the first refusal, which could precede the other copy's reply.
- **Fix:** after that refusal it asks the log, and reads a saved position with the usual retries.
- **Test:** `get_page_command_reads_a_saved_position_that_one_copy_lacks`.
- **Cost:** one request to the log after a refusal. Without a leader, the refusal is printed only after `--timeout`.
