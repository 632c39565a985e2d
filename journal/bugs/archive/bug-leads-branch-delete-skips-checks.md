# `branch delete ID` skipped its checks

Found by a model testing branches and restores on real processes.

**Symptom.** With the branch's directory unmounted, or the pin damaged, it deleted the pin of a cluster that had acknowledged writes.

**Cause.** An archive that could not be checked counted as gone.

**Fix.** Any failure to check it needs `--is-lost`. That option never overrides a check that finds a dependent cluster. The pin's second copy usually replaces a damaged one.

**Test.** `branch_faults::pin_of_an_unmounted_branch_is_deleted_only_if_that_is_stated_to_be_lost`, `branches::deleting_a_branch_frees_its_space_and_keeps_the_pin_of_another`, `interrupted_commands`.

**Cost.** A script that removes a branch's directory before `branch delete ID` must add the option.
