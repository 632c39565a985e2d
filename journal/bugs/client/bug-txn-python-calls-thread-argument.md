# A waiting Python call invoked its thread's first argument

- **Found by:** a model testing the clients on real processes.
- **Symptom:** Five payments in `Thread(target=run_job, args=(make_payment,))` were saved up to 88 times during pauses of the leader.
- **Cause:** Every 100 ms, the check for an ended event loop called `current_thread()._args[0]`, which it took for an executor's weak reference.
- **Fix:** The check first verifies that the thread's target is the executor's worker function, and runs only in a subscription's wait.
- **Test:** `test_waiting_commit_ignores_its_thread`.
- **Cost:** None.
