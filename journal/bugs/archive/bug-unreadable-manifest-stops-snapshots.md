# An I/O error on a shard's newest manifest stopped its snapshots

- **Found by:** a model reading the fix of bug-t7ops-old-damaged-manifest-stops-snapshots.md.
- **Symptom:** no page server wrote a snapshot of the shard, so nothing superseded the manifest, and retention stayed stopped.
- **Cause:** a page server reads the newest manifests to decide which shards are due, and failed if one read did.
- **Fix:** for that decision alone, a manifest whose read fails holds no shard, provided that the archive's identity is readable afterwards. Restores, rebuilds and
  retention still fail on it until it is superseded.
- **Test:** `read_error_of_the_newest_manifest_stops_no_snapshot`.
- **Cost:** a passing error of one read can cause a snapshot that was not due.

## A damaged pin still stops retention

That is correct. A holder can move its pin back, so the last position that retention has read is no lower bound of a damaged pin's. Using it would delete log that the holder
has just pinned, which `damaged_pin_keeps_the_log_of_a_position_that_no_pass_has_seen` guards against. `archive_retention_failing` names the pin, and a PostgreSQL primary
writes its pins again every 10 s. The runbook has the remedy.
