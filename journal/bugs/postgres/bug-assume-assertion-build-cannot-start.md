# No compute node started on a PostgreSQL with assertions

**Found by** a model checking assumptions about PostgreSQL.

**Symptom.** The heartbeat worker failed `Assert(OidIsValid(SessionUserId))`.

**Cause.** It entered `pg_stat_activity` without a session user.

**Fix.** It takes the bootstrap superuser first, as autovacuum's workers do. The tests of compute nodes then failed one more assertion on such a build:
`SubTransSetParent` neither replaces nor clears a parent, so the library now writes `pg_subtrans` itself.

**Test.** Any test of compute nodes, with such a build in `SURGEPAGE_POSTGRES_BIN`. CI has none, because conda-forge has none.

**Cost.** None.
