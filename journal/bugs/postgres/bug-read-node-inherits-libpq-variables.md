# A read node with `PGSERVICE` opened and never followed

Found by a model testing on real processes.

**Symptom.** The node reported that it was ready, and answered without later commits. Only its log had the WAL receiver's error.

**Cause.** `primary_conninfo` overrode a list of libpq's variables, and no parameter can cancel `PGSERVICE`. Readiness did not depend on the receiver.

**Fix.** The library's `getenv` hides every `PG*` variable in the WAL receiver, which replaces the list. A read node is ready only once its receiver has requested WAL,
and its start fails after a minute without that.

**Rejected.** Removing the variables from the postmaster's environment. Subscriptions, `dblink` and `postgres_fdw` use them, as on a stock server.

**Tests.** `settings::read_node_follows_despite_recovery_settings_and_libpq_variables` and `read_node_is_not_ready_while_its_wal_receiver_cannot_start`.

**Cost.** A read node's start also waits for one fork and one local connection.
