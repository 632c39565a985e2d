# The scrub missed a lost segment that only a branch needed

Found by a model testing the archive's tools on real processes.

**Symptom.** The parent reported nothing, and the branch's export failed.

**Cause.** The check for gaps started at the log's start, and a pin keeps earlier log.

**Fix.** Each pinned position is an item of the scrub, which checks its manifests and segments.

**Test.** `missing_objects::scrub_reports_each_object_whose_loss_or_damage_fails_an_export`.
