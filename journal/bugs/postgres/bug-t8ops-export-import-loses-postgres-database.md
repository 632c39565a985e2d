# `export` and `import` gave a PostgreSQL cluster without its database

- **Found by:** a model testing the operator's tools.
- **Symptom:** the documented change of `shard_count` exited with 0 at every step, and then no compute node started.
- **Cause:** an export has only pages. `import` checked the record format only with `--online`.
- **Fix:** `import` refuses a `postgres` cluster before it writes, and names `pg_basebackup` and `postgres import`. `export` of such a cluster says that it is no backup.
- **Test:** `import_refuses_a_postgres_cluster`.
- **Cost:** a `postgres` cluster can no longer be filled with bare pages.
