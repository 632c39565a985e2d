# After an import from Debian, nodes ignored the stored `pg_hba.conf`

- **Found by:** a model that imported Debian's layout as the manual describes.
- **Symptom:** a role that the stored rules reject could connect, because each node used the file of its own machine.
- **Cause:** Debian's `postgresql.conf` sets `hba_file` and `ident_file` to paths under `/etc`. Nodes overrode its other paths, but not these.
- **Fix:** a path outside the data directory becomes its file name inside it, with the same warning as for other overridden settings. A missing file fails the start.
  `ALTER SYSTEM` refuses such a path, and `--set` can still give one.
- **Rejected:** a refusal by the import, which would leave the clusters that are already imported as they are. Always using `pg_hba.conf` would replace `strict_hba.conf` with the permissive file of `initdb`.
- **Test:** `node_applies_the_stored_access_rules_although_the_configuration_names_its_machines`.
- **Cost:** two more runs of `postgres -C` in each start and each check of an edit. An operator who edited the file under `/etc` must copy it before the upgrade.
