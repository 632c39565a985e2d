# A reloaded `pg_hba.conf` was lost if it named a new file above 1 MiB

Found by a model testing PostgreSQL on the cluster.

**Symptom.** The next primary admitted a rejected role.

**Cause.** The large file waited for a checkpoint, so the edit failed its check.

**Fix.** A file that the configuration names is saved at once, whatever its size.

**Test.** `metadata::invalid_configuration::reload_saves_a_large_file_that_the_configuration_names`.

**Cost.** Its upload delays the reload and slot changes.
