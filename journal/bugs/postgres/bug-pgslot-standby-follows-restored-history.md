# A stock standby joined two histories after a restore

**Found by** a model testing replication.

**Symptom.** It caught up with other rows than its primary's.

**Cause.** That of [the incremental backup](bug-pgmove-incremental-backup-after-restore.md).

**Fix.** The same.

**Test.** `forked_history`.

**Cost.** No further cost.
