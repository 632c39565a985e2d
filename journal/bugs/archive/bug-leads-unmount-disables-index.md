# A brief unmount made page servers ignore the index

Found by a model testing the archive's reader on real processes.

**Symptom.** Old reads scanned the log from then on.

**Cause.** Only some callers checked the mount after a missing file, and the mark of an unusable run never ended. An index build or a restore could take the same unmount for damage.

**Fix.** The backend checks the mount for every missing file. The mark ends after 10 s, or when a read fails without the run.

**Test.** `long_lived_reader::unmount_is_an_outage_and_no_damage_of_the_index`.
