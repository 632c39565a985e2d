# An import without `pg_hba.conf` admitted every role from every host

Found by a model testing PostgreSQL on the cluster.

**Symptom.** A role that the source rejected logged in over TCP.

**Cause.** Defaults replaced configuration files outside the data directory, with a rule for all hosts.

**Fix.** `import` and `end-stream` refuse a source without `postgresql.conf` or `pg_hba.conf`. For an earlier import, the default has only
peer authentication on the socket.

**Test.** `metadata::invalid_configuration::import_refuses_a_source_until_it_has_its_configuration` and
`database_without_access_rules_accepts_no_host`.

**Cost.** The operator must copy the files into the source.
