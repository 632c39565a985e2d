# Threads that waited for the transaction session timed out one after the other

- **Found by:** a model testing the clients on real processes.
- **Symptom:** With an unreachable log and a timeout of 2 s, eight commits failed after 2, 4, ... 16 s.
- **Cause:** A lock was held across `open_writer`, and each waiter then began its own timeout.
- **Fix:** A task opens the session. Calls share its result, each with its own deadline.
- **Test:** `commits_wait_for_their_session_concurrently`.
- **Cost:** None.
