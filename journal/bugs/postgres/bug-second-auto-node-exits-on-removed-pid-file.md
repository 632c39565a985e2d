# An automatic node exited with status 0 when `postmaster.pid` was removed

- **Found by:** a model that tested failover.
- **Symptom:** PostgreSQL shut down within a minute. The cluster had no primary, and `status` passed.
- **Cause:** Every exit of PostgreSQL with status 0 counted as a requested stop, but an immediate shutdown has that status too.
- **Fix:** Only a signal to the agent ends an automatic node. The agent shuts PostgreSQL down cleanly once the file is gone, and an exit without a shutdown checkpoint is a failure on any primary.
- **Test:** `only_node_serves_again_after_each_unrequested_stop`, `immediate_shutdown_of_a_primary_without_a_role_is_a_failure`.
- **Cost:** `pg_ctl stop` no longer ends an automatic node.
