# A batch was saved after `OutcomeUnknown` and a read of the log

- **Found by:** a model testing the clients on real processes.
- **Symptom:** A delayed copy of a batch with `expected_start` was saved seconds after its caller had found it absent.
- **Cause:** The window ended the session only in the client.
- **Fix:** The session holds back every unknown outcome whose cause is not `Fenced` until the leader has closed it.
- **Test:** `leader_ends_the_session_before_an_unknown_outcome_is_reported`.
- **Cost:** Such an error takes one more commit's time.
