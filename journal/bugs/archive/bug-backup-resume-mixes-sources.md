# A resumed `restore` mixed two clusters' pages

- **Found by:** a model testing backups.
- **Symptom:** a restore begun from a cluster and resumed from its copy had shards of both.
- **Cause:** the source was identified by `cluster_id` and position alone.
- **Fix:** `restore` and `export` also record the archive's id and URL. `import` includes the export's checksums, and refuses a file that
  changes while it runs.
- **Test:** `restore_resumes_only_from_the_same_archive_into_an_unused_target`. `import_refuses_a_file_that_changes_after_its_verification`.
- **Cost:** a restore that an older release began must start again, in a new target.
