# A transaction that was too large for an index was repeated forever

- **Found by:** a model reading `finish_attempt`, and then on real processes.
- **Symptom:** A transaction with 750,000 new files never returned on page servers with 256 MiB. It began again every minute.
- **Cause:** The leader closes the session of such a batch, with an error that names the remedy. Every `Fenced` started another attempt.
- **Fix:** The third closed session of a transaction returns its error.
- **Test:** `transaction_fails_only_if_its_new_sessions_are_fenced_too`.
- **Cost:** None. The client's other transactions share the session, so they wait behind that batch and can fail with it.
