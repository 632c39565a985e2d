# A forced recovery and an unconfirmed store of 0.1.0 waited for each other

- **Found by:** a model testing the page servers' fixes.
- **Symptom:** `log force-recover` said that a running page server must be running, and `status` showed it as unreachable.
- **Cause:** the comparison needs a leader, and the server closed every client's connection until it ended.
- **Fix:** the server refuses only pages, page lists and file sizes. Its status shows the workers as not serving.
- **Test:** `forced_recovery_does_not_wait_for_the_comparison_of_a_migrated_store`.
- **Cost:** none.
