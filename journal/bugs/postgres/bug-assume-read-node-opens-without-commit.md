# A new read node showed half of an acknowledged transaction

**Found by** a model checking assumptions about PostgreSQL.

**Symptom.** A transaction had moved rows and truncated their old table. The new read node showed both tables empty until a later commit.

**Cause.** The commit preceded the redo start and still waited for a synchronous standby, so the record of running transactions listed it. PostgreSQL skips a listed id that has committed,
but takes `latestCompletedXid` from the record, and its snapshots ended before that id.

**Fix.** The library sets that field to the id before `nextXid`. The record lists every earlier id that still runs, so no search of `pg_xact` for subtransactions is needed.

**Test.** `metadata::random_history::node_from_every_snapshot_equals_the_primary`.

**Cost.** None.
