# The pin of a lost branch on S3 could not be deleted

Found by a model testing branches and restores on real processes.

**Symptom.** `branch delete ID` failed on the branch's missing `credentials_file`, with every option.

**Cause.** Only a missing or foreign identity was tolerated.

**Fix.** `--is-lost` tolerates every error of the branch's archive. The command also handles every pin with that id.

**Test.** `branch_faults::pin_of_a_branch_without_credentials_is_deleted_if_that_is_stated_to_be_lost`.
