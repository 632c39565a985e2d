# An incremental backup joined two histories after a restore

**Found by** a model testing the import and the move.

**Symptom.** A verified, combined backup had 99,000 of 100,000 rows.

**Cause.** A restore and a forced recovery reuse LSNs, but kept the timeline.

**Fix.** Nodes of such an epoch present snapshots and WAL on a timeline that the epoch's id determines, and that has no parent. A
new system id would not have stopped `pg_receivewal`.

**Test.** `forked_history`.

**Cost.** All earlier standbys and backup chains are refused, even those that end before the fork. Such nodes scan WAL once more.
Two epochs share a timeline with a probability of 2^-30.
