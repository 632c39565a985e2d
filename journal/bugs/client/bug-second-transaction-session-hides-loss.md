# The transaction session of Python and C did not show that its commit was lost

- **Found by:** a model testing the clients on real processes.
- **Symptom:** After a rollback of the log's disks, a client that alone knew a lost commit reported it only at its next call.
- **Cause:** The session ran on the runtime that only calls drive.
- **Fix:** Both siblings of a `BlockingClient` share one session, on the runtime that has a thread.
- **Test:** `transaction_session_of_a_blocking_client_confirms_its_commit_between_calls`.
- **Cost:** Two wake-ups of a thread for each commit in blocking Python and in C.
