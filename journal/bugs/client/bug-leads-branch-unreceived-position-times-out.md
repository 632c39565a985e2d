# On an attached branch, an unreceived position gave a timeout

- **Found by:** a model testing the clients on real processes.
- **Symptom:** `get_page` past the end of the log failed with "no reply within the timeout" instead of `NotYetReceived`.
- **Cause:** The deadline of the last round at the archive readers replaced the earlier rounds' error.
- **Fix:** A round that ends at the deadline states no error of its own.
- **Test:** `deadline_of_an_archive_read_keeps_the_earlier_error`.
- **Cost:** None.
