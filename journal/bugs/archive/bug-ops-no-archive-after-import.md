# Under `no_archive`, a move dropped imported pages

- **Found by:** a model testing the operator's tools.
- **Symptom:** after a drain, all 1,024 imported pages read as unwritten.
- **Cause:** with an untrimmed log, the loader created empty shards and replayed the log, which lacks imported pages.
- **Fix:** with `is_imported` and `no_archive`, shards come only from other copies. An import by 0.1.0 did not set that key, so a replica
  that finds an import in its archive then writes `import.toml`, and refuses `no_archive` until the key is set. That cannot help a cluster
  that had already dropped its archive.
- **Test:** `empty_server_without_an_archive_waits_for_the_imported_pages`.
- **Cost:** such a server waits for its peer, with `rebuild_failing`.
