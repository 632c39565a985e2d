# A lost manifest made the archive unrestorable, unnoticed

Found by a model testing the archive's tools on real processes.

**Symptom.** `status` had no problem, and no snapshot replaced it before the next due one.

**Cause.** The scrub checked only listed objects, and each worker trusted its memory of its last snapshot.

**Fix.** The scrub also checks that the retention's start has its manifests. It checks again before it reports, since retention can move meanwhile.

**Test.** `missing_objects::scrub_reports_each_object_whose_loss_or_damage_fails_an_export`.

**Cost.** Each pass reads the manifests of that position once more.
