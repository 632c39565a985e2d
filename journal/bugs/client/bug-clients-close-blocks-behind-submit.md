# Python's `close` blocked for ever behind a waiting `submit`

- **Found by:** a model testing the clients.
- **Symptom:** a SIGTERM handler called `close` while `submit` waited for the window, and never returned.
- **Cause:** `submit` held a read lock while signal handlers ran, and `close` needed the write lock. `PendingAppend.wait` had the same
  hazard.
- **Fix:** neither class holds a lock while it waits. `close` fails a waiting `submit` with `Fenced`.
- **Test:** `test_signal_handler_closes_during_submit`, which hangs without the fix.
- **Cost:** none.
