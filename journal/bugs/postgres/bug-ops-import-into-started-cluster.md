# Pages imported into a started cluster read as unwritten

- **Found by:** a model testing the operator's tools.
- **Symptom:** all 1,024 pages were unwritten, and `status` exited with 0.
- **Cause:** replicas claimed any archive without an owner.
- **Fix:** a replica records in `archive.toml` whether it has served, and which archive it owned. One that has served refuses an imported
  archive that it never owned, which `started_cluster_refuses_an_archive_that_was_imported_afterwards` tests.
- **Test:** as named.
- **Cost:** none.
