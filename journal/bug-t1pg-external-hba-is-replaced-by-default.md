# An import without `pg_hba.conf` admitted every role from every host

Found by a model testing PostgreSQL on the cluster.

**Symptom.** A role that the source rejected logged in over TCP.

**Cause.** The default for a missing file had a rule for all hosts.

**Fix.** The default has only peer authentication on the socket, and the node logs that it created the file.

**Test.** `metadata::invalid_configuration::database_without_access_rules_accepts_no_host`.

**Cost.** Such a database refuses TCP clients until it gets its rules.
