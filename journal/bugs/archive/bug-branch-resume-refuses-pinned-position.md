# An interrupted restore could not be resumed although it was pinned

Found by a model testing branches and restores on real processes.

**Symptom.** The repetition failed with "older than the archive retains".

**Cause.** Three checks compared the position with the log's start, and ignored the target's pin.

**Fix.** A repetition takes the position from the target's identity, and skips those checks if the target is pinned or linked.

**Test.** `branch_faults::pinned_position_is_resumed_after_it_has_left_the_retention`, and in the cluster tests `restore_keeps_its_position_past_the_retention_of_a_running_source`.
