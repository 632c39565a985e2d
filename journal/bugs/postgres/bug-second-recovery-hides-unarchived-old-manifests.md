# A forced recovery hid the last snapshot of a 0.2.0 primary

- **Found by:** a model that lost two log disks just after such a primary's clean shutdown.
- **Symptom:** no record was lost, but the next primary had empty unlogged tables.
- **Cause:** objects without an origin count only up to the archived end at the recovery. That is right for segments, but a manifest is stored before its WAL is archived.
- **Fix:** such a manifest also counts between a takeover that 0.2.0 recorded and the end of that takeover's epoch in the surviving log. That release's own two rules then skip those of lost or replaced WAL.
  The rule applies when the archive is read, so it also finds manifests that 0.3.0 has hidden, unless its primary has deleted them since.
- **Rejected:** moving the limit in the owner's record. It would admit segments of a lost log, and would not repair existing records.
- **Test:** `manifests_of_0_2_0_past_the_archived_log_count_where_their_wal_has_survived`.
- **Cost:** one more listing while such a manifest exists.
