# `pg_reload_conf()` returned true for a file that later nodes do not get

Found by a model testing the compute agent's fixes.

**Symptom.** A valid setting took effect on the primary, but was lost at a failover if its file also had one with which no node starts.

**Cause.** A rejected edit only caused a warning in the log.

**Fix.** The call returns false while any edit is rejected. The other edits are saved, and the server still reloads.

**Test.** `metadata::invalid_configuration::reload_returns_false_until_later_nodes_can_get_every_edit`.

**Cost.** Stock PostgreSQL returns true in this case.
