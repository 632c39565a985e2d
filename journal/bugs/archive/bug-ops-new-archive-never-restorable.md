# A new archive got no snapshots from workers without pages

- **Found by:** a model testing the operator's tools
- **Symptom:** `archive range` printed no range after the runbook.
- **Cause:** A missing snapshot was due only if the worker had pages when it started.
- **Fix:** Workers poll the archive's identity. In an archive from `archive create`, every shard is due until it has a snapshot, with or
  without a restart.
- **Test:** `new_archive_gets_snapshots_of_workers_without_pages`.
- **Cost:** Each worker opens the archive every 10 s, and a cluster at most 10 times a second.
