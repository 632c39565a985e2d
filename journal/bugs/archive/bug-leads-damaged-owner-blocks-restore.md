# One damaged object under `owners/` blocked every restore

Found by a model testing the archive's tools on real processes.

**Symptom.** After the loss of a site, `restore`, `export` and `archive range` failed, and the runbook's remedies needed running replicas.

**Cause.** Every reader needs the newest owner, which had one copy.

**Fix.** Each claim also writes a copy, which readers use if the owner is damaged. Each retention pass repairs either object, and so adds the copy to an older archive.
The copy does not replace a missing owner, whose absence makes running replicas claim the archive again.

**Test.** `missing_objects::owner_outlasts_the_damage_of_each_copy_in_turn`.
