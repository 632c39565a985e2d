# `plan` exited with 0 after a failed trial

- **Found by:** a model auditing the changes of 0.3.0.
- **Symptom:** a trial failed reads or missed 4 ms, and a script still took the printed options for a plan that holds.
- **Cause:** the error had become a warning, so that a disturbed trial left the user with some plan.
- **Fix:** `plan` prints the plan and its warnings, and then exits with 1.
- **Test:** `trial_fails_on_slow_or_failed_reads`. No test runs the command, which takes a minute and 15 GB.
