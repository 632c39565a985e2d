# A replica did not start if its recovery needed an unreadable block

- **Found by:** a model reading the fix for unreadable log sectors.
- **Symptom:** every start failed with an I/O error, although the other replicas had the whole log.
- **Cause:** recovery must not take a read error for the end of the log, and had no other way to continue.
- **Fix:** if a leader of the same epoch commits without it, the replica marks its disk as stale, removes its segments and copies the log. Otherwise it
  keeps its files, and says what to do.
- **Test:** `unreadable_log_is_discarded_as_stale_and_keeps_its_term`.
- **Cost:** a transient read error at the start also costs a copy of the log.
