# A start that failed after its registration changed the next one

Found by a model reading the compute node's code.

**Symptom.** After a clean shutdown and a forced recovery, the next start dropped the slots. After a stream, it no longer noticed that the stock primary had run again.

**Cause.** Both checks took any registration for a primary that had written WAL.

**Fix.** The first start of an epoch records that no WAL was lost, in `lossless-epochs/`, before it registers. A stream's end is checked for as long as the log ends there.

**Test.** `metadata::failed_start`: `slots_of_a_clean_shutdown_outlast_a_forced_recovery_and_a_failed_start` and `end_of_a_stream_is_checked_after_a_failed_start`.

**Cost.** One more listing at a takeover after a forced recovery.
