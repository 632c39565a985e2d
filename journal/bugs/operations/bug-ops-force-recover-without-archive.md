# Forced recovery and `archive create` need each other

- **Found by:** a model testing the operator's tools.
- **Symptom:** With two log disks and the archive lost, both commands failed.
- **Cause:** The recovery required an archive, and `archive create` a leader.
- **Fix:** The recovery names the missing archive and continues, but counts on it for no rebuild.
- **Test:** `log_recovers_without_its_lost_archive`.
- **Cost:** If the archive was only unmounted and held more, that log was dropped. So `archive create` now comes first, and needs no leader
  (bug-force-recover-takes-absence-for-loss.md).
