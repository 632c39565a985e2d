# One failed fork made a reloaded edit count as invalid

Found by a model testing PostgreSQL on the cluster.

**Symptom.** `pg_reload_conf()` returned true, and the next primary lacked the edit.

**Cause.** Any failure to run the check passed for PostgreSQL's objection, and was remembered.

**Fix.** Only PostgreSQL's own error exit rejects an edit; anything else fails the save. Each reload checks the rejected edits again.

**Test.** `metadata::invalid_configuration::reload_fails_while_the_check_cannot_run_and_a_later_one_saves_the_edit`.

**Cost.** None.
