# A restore from an archive of 0.2.0 used a snapshot of lost WAL

- **Found by:** a model that recovered a 0.2.0 log from a deposed leader, and restored before any primary had started.
- **Symptom:** `restore` succeeded, and PostgreSQL panicked without its checkpoint record.
- **Cause:** only the log's lineage shows that the snapshot's primary was replaced, and 0.2.0 did not archive it. An idle cluster did not archive it after its upgrade either.
- **Fix:** a replica's first claim now archives the lineage. Without it, `restore` refuses a compute node's snapshot whose checkpoint the archived WAL lacks.
  An [earlier entry](bug-snapshot-of-wal-lost-before-upgrade.md) rejected this check as the only rule. It suffices beside the others: WAL that forks after a primary's own checkpoint is a later primary's, whose takeover is recorded.
- **Rejected:** choosing an older snapshot. The lost primary's versions of the configuration files would still apply.
- **Test:** `restore_refuses_a_snapshot_of_lost_wal_that_no_record_identifies`.
- **Cost:** such a restore needs an earlier position, or one start of the upgraded replicas.
