# A failed `restore` deleted the pin that its branch needed

Found by a model testing branches and restores on real processes.

**Symptom.** A branch of a restore that had not started was lost once the source's retention passed.

**Cause.** The failure path had its own checks, which lacked the one for branches.

**Fix.** Deletion, cancellation and failure share `unlink_source`, which checks before and after the unlink. A new pin checks afterwards that its source is still linked.

**Test.** `branch_faults::failed_restore_keeps_the_pin_that_its_branch_needs`, `interrupted_commands`.
