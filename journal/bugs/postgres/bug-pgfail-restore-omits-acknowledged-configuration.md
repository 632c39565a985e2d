# A restore had a commit, but not the `ALTER SYSTEM` before it

Found by a model testing the failures of compute nodes.

**Symptom.** The restored cluster had the old value.

**Cause.** A restore took the files of the last snapshot, which follows a change by some hundred milliseconds.

**Fix.** Before it acknowledges a change of the user's files, the primary records them under `user-files/` with the saved position. A
restore takes the last entry up to its position. A file other than `*.conf` that keeps changing is recorded at a reload, and otherwise every
10 minutes.

**Test.** `metadata::restored_files::restore_has_the_configuration_that_was_in_force_at_its_position`.

**Cost.** One more object for each change, kept for `retention`. Positions that an earlier release wrote have no entries.
