# `log force-recover` took any archive error of the survivor for a lost archive

- **Found by:** a model reading the code.
- **Symptom:** run where the archive was not mounted, the command skipped its comparison with the archive if the survivor reported any error of it, such as a damaged object.
- **Cause:** `confirm_missing_archive` accepted every error as the confirmation.
- **Fix:** the survivor too must report that there is no archive. Otherwise the command refuses, with the survivor's error.
- **Test:** `archive_that_the_survivor_cannot_read_is_not_taken_for_lost`.
- **Cost:** if a lost archive's mount hangs on the survivor, unmount it there first.
