# A failover erased all commit timestamps

**Found by** a model testing the connectors.

**Symptom.** The successor had started before `track_commit_timestamp` was turned on. After its promotion, every earlier commit had no timestamp on any node.

**Cause.** PostgreSQL ends recovery with the value from its own start, and deletes `pg_commit_ts` if that is off.

**Fix.** Such a promotion is refused before its fence. An automatic node starts again as the primary, with the saved configuration.

**Test.** `failover::successor_that_started_without_commit_timestamps_keeps_them`.

**Cost.** Turning the setting off needs a start as the primary, which an automatic node does by itself.
