# Reads kept failing after a damaged manifest was put back

Found by a model testing the archive's reader on real processes.

**Symptom.** Old reads and a branch's reads failed until the page servers restarted.

**Cause.** The reader cached an empty manifest for a missing or damaged one.

**Fix.** It caches only intact objects. Replacing the whole reader after a failure was rejected, since one failing page would empty the caches of all others.

**Test.** `long_lived_reader::reader_answers_as_a_new_one_under_retention_damage_repair_and_late_uploads`, `manifest_is_used_once_it_is_put_back`.

**Cost.** Each read that needs a damaged manifest requests it again.
