# A forced recovery hid every later snapshot of a 0.2.0 primary

- **Found by:** a model that ran `log force-recover` between the upgrade of the storage nodes and that of PostgreSQL.
- **Symptom:** unlogged tables were empty, a restore had old settings, and after `retention` no node found a database.
- **Cause:** that primary names no origin, and the recovery hid all such names past the archived end.
- **Fix:** such a primary [no longer starts](../archive/bug-leads-old-tools-restore-old-position.md). What one has stored beside 0.3.0 [counts from its takeover on](bug-second-recovery-hides-unarchived-old-manifests.md).
- **Test:** `primary_of_0_2_0_cannot_replace_an_upgraded_one`, and the second half of `manifests_of_0_2_0_past_the_archived_log_count_where_their_wal_has_survived`.
- **Cost:** none.
