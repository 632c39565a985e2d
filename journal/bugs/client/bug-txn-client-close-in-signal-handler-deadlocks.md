# Python's `Client.close` deadlocked in a signal handler

- **Found by:** a model testing the clients on real processes.
- **Symptom:** A SIGTERM handler's `close` never returned if it interrupted a commit that was opening the session.
- **Cause:** The suspended commit held the session's lock.
- **Fix:** No call holds a lock while it waits for the session.
- **Test:** `close_does_not_wait_for_a_suspended_commit_that_opens_the_session`, `transactions_commit_once_and_wait_for_no_suspended_call`.
- **Cost:** None.
