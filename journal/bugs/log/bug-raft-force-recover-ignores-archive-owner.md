# `log force-recover` passed its check for a log that could never own the archive

- **Found by:** a model that tested release 0.3.0 on real processes.
- **Symptom:** the recovery began an epoch, and every replica then refused with `archive_diverged`.
- **Cause:** the check compared only the records.
- **Fix:** it also needs the owner in the survivor's lineage, as the gate does. `log recover` has the same check.
- **Test:** `recovery_is_refused_if_the_archive_belongs_to_a_later_epoch`.
