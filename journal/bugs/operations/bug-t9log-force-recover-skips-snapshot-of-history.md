# `log force-recover` verified only the newest snapshots

- **Found by:** a model testing the fixes of forced recovery.
- **Symptom:** with a damaged pack in the last snapshot before the horizon, the emptied page servers could not rebuild until the horizon had passed the next one.
- **Cause:** the command checked the archive's end, but a rebuild starts at the horizon.
- **Fix:** it also reads the snapshots at the survivor's horizon, and the log from there. The refusal says that the newest pages are intact.
- **Later:** the snapshots between those two are read too (bug-force-recover-takes-absence-for-loss.md).
- **Test:** `operator_is_not_told_to_erase_pages_whose_history_the_archive_has_lost`.
- **Cost:** up to a second read of every page in the archive.
