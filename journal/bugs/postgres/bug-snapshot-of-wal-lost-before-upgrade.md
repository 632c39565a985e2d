# After an upgrade, a node started from a snapshot of WAL that 0.2.0 had lost

- **Found by:** [a model's test of the metadata](../../reviews/postgres-metadata-test.md).
- **Symptom:** after a forced recovery under 0.2.0, PostgreSQL panicked at each start, because the snapshot's checkpoint record did not exist.
- **Cause:** 0.3.0 hides lost snapshots by the origin in their names. Those of 0.2.0 have none, and the archive's owner has no record of that recovery. The two rules with which 0.2.0 hid them had been deleted.
- **Fix:** `snapshot/unnamed_manifests.rs` applies both rules to names without an origin: a later primary took over at an earlier position, or the log has an earlier term there than a recorded takeover.
  Starts and restores skip such snapshots and entries of the user's files, and a primary deletes them. The upgrade needs no checkpoint.
- **Rejected:** a refusal if the checkpoint record is missing. If the fork lies between a snapshot's checkpoint and its end, the record exists, and its `pg_xact` shows lost transactions as committed.
- **Test:** `late_snapshot_of_lost_wal_is_skipped_after_the_upgrade` on both releases' processes, and `manifests_of_wal_that_a_recovery_before_the_upgrade_replaced_are_skipped`.
- **Cost:** one more listing for a start from a snapshot of 0.2.0, and one for each checkpoint of a log that has had a forced recovery.
- **Remaining case:** the second rule needs the log's lineage. A restore from an archive whose replicas were never upgraded has none, and [is refused](bug-leads-restore-uses-snapshot-of-lost-wal.md).
