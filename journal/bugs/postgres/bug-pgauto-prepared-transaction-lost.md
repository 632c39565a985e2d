# A new primary lost a prepared transaction, and a later one revived it

**Found by** a model testing compute nodes.

**Symptom.** `pg_prepared_xacts` was empty and the rows were unlocked. After a restart the transaction was back, and its commit left a duplicate primary key.

**Cause.** A snapshot names one checkpoint, but its files are copied later, so `pg_twophase` can have a later checkpoint's file. PostgreSQL skips a file whose id is newer than
its checkpoint, fails to delete it, and then skips the `PREPARE` record because the file exists. A stream's snapshot is copied in the same way.

**Fix.** Once a node has downloaded its WAL, it removes the file of each transaction that this WAL prepares. That covers every producer of snapshots, and those already archived.

**Test.** `metadata::random_history::node_from_every_snapshot_equals_the_primary`.

**Cost.** None.

| Rejected | Why |
|---|---|
| Omitting only ids from the checkpoint's `nextXid` on | An older id can be prepared after the redo start. Its file then takes an entry that earlier records need, and recovery can exceed `max_prepared_transactions`. |
| Filtering in the publisher | It misses imports, streams and existing snapshots. |
