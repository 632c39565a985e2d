# The scrub never read `objects/`

Found by a model testing the archive's tools on real processes.

**Symptom.** With both copies of PostgreSQL's initial WAL damaged, `status` had no problem, and `restore` failed.

**Cause.** Its items were only the log, the snapshots and the index.

**Fix.** It also reads every named object. It does not notice a lost one.

**Test.** `missing_objects::scrub_reports_a_damaged_named_object`.
