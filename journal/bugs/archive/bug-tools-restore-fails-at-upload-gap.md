# `restore` and `export` failed while an earlier upload was in flight

Found by a model testing branches and restores on real processes.

**Symptom.** They reported a missing object, although nothing was lost.

**Cause.** They waited for the upload only if the position was past the newest segment, which a gap can precede.

**Fix.** They compare it with the gap-free end. Without a running log, a position after a gap is still tried.

**Test.** In the cluster tests, `archived_log_of_an_export_ends_before_an_upload_in_flight`.
