# `log force-recover` had the last copies erased for a log that it had not read

- **Found by:** a model testing the fixes of forced recovery.
- **Symptom:** with one flipped bit in an old entry of the survivor, the command had both page servers emptied. The other replicas could then copy the log only up to that entry.
- **Cause:** it read the archive, but not the surviving log.
- **Fix:** before it asks to empty any page server, the survivor reads its whole retained log through the new method `verify_entries`. An error refuses the advice.
- **Test:** `operator_is_not_told_to_erase_pages_of_a_damaged_log_entry`.
- **Cost:** one read of the log in each run that finds a page server ahead of it. The survivor must then run this release.
