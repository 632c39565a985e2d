# No primary started after a forced recovery and the loss of the archive

Found by a model reading the fix of [a lost archive](bug-pgfail-lost-archive-loses-database.md).

**Symptom.** `postgres start` in the last primary's directory reported that the cluster has no database, although no record was lost.

**Cause.** The local copy of the metadata served one epoch. It recorded no origin, so nothing proved that its WAL was the recovered history.
The surviving replica can have other bytes at the same positions.

**Fix.** The copy stores the log's lineage before each file of WAL. A start without a copy of its own epoch takes the newest earlier one,
and uses its WAL as far as both lineages name the same leader. It refuses a snapshot past that point. The copy is current if that WAL
reaches the log's end, or if the `pg_wal` of the same primary equals the rest of the log. Otherwise it needs `--accept-outdated-metadata`.
Slots are dropped, because a later primary's consumers may have read lost WAL. The earlier copy is only read.

**Test.** In `metadata::new_archive`: `primary_starts_after_a_forced_recovery_and_the_loss_of_the_archive`, its variant `crashed_primary_...`,
and `earlier_primary_is_outdated_after_a_forced_recovery_although_it_has_the_wal`.

**Cost.** One more request for each file of local WAL, about twice a second. A copy of an earlier release has no lineage until an upgraded
primary has run in its directory, and is refused until then.
