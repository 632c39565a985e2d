# After an import from Debian, nodes ignored the stored `pg_hba.conf`

- **Found by:** a model that imported Debian's layout as the manual describes.
- **Symptom:** a role that the stored rules reject could connect, because each node used the file of its own machine.
- **Cause:** Debian's `postgresql.conf` sets `hba_file` and `ident_file` to paths under `/etc`. Nodes overrode its other paths, but not these.
- **Fix:** a path outside the data directory becomes its file name inside it, with the same warning as for other overridden settings. A missing file fails the start.
  `ALTER SYSTEM` refuses such a path, and `--set` can still give one.
  The import refuses an absolute path in `postgresql.conf` or `postgresql.auto.conf`, and a node refuses to start if its machine's file differs from the stored one.
- **Failed attempt:** the substitution alone. A model that tested it upgraded a cluster that used a strict outside file on purpose, and got the unused `trust` rules of `initdb`. A node cannot tell which file is meant.
- **Rejected:** always using `pg_hba.conf`, which would replace `strict_hba.conf`. A refusal by the import alone would leave the imported clusters as they are.
- **Test:** `node_applies_the_stored_access_rules_although_the_configuration_names_its_machines`.
- **Cost:** two more runs of `postgres -C` in each start and each check of an edit. An import from Debian needs two lines removed.
