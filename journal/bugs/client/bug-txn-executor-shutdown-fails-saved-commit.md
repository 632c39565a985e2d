# Draining asyncio's executor failed a commit that was then saved

- **Found by:** a model testing the clients on real processes.
- **Symptom:** `run_transaction` in `asyncio.to_thread` raised `RuntimeError` during `shutdown_default_executor`.
- **Cause:** The check that ends an idle subscription at the end of `asyncio.run` applied to every waiting call.
- **Fix:** Only a subscription's wait has that check. It has no effect to leave in doubt.
- **Test:** `test_waiting_commit_ignores_its_thread`.
- **Cost:** `asyncio.run` waits for a cancelled `to_thread` append until the log answers.
