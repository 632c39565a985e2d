# `'latest'` skipped its wait on two kinds of connection

**Found by** a model testing read nodes.

**Symptom.** A statement that arrived with the startup message, or on a `replication=database` connection, returned an old row.

**Cause.** The `recv` hook ignored both, and the result of the wait started as a success.

**Fix.** A session begins at its first `ReadyForQuery`, and waits there if input is buffered. The same holds for input that a WAL sender receives during a stream. A statement without any wait fails with 40001.

**Test.** `read_consistency::comparison::first_and_later_statements_of_each_kind_of_connection_see_the_last_commit`.

**Cost.** One indirect call for each message to a client.

**Rejected.** A wait during authentication would delay every connection, hold a transaction open, and precede the role's settings.
