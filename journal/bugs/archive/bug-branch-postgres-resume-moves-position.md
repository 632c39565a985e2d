# A repeated PostgreSQL `restore --at` resolved another position

Found by a model testing branches and restores on real processes.

**Symptom.** It refused its own target with "these keys cannot change".

**Cause.** Without a later commit, a time resolves to the log's current end.

**Fix.** The target's identity records `--at` or `--before-xid`, and an equal option reuses its position.

**Test.** `metadata::repeated_restore`, `branch_faults::pinned_position_is_resumed_after_it_has_left_the_retention`.
