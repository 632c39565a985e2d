# An interrupted commit was saved by a later, unrelated read

- **Found by:** a model testing the clients on real processes.
- **Symptom:** A lookup 5 s after an outage of the log found no trace of an interrupted transaction. The client's next read then saved it.
- **Cause:** The batch stayed in the window of a session that advanced only during calls.
- **Fix:** The session runs on the client's thread. A commit in flight can still arrive after any read, so the guide now says that the lookup must
  write the id's page. Ending the session at a cancellation was rejected, because it would put other threads' commits in doubt.
- **Test:** `test_interrupted_commit_advances_without_another_call`.
- **Cost:** See bug-second-transaction-session-hides-loss.md.
