# A `READ COMMITTED` transaction under `'latest'` stopped replay for 30 s

**Found by** a model testing read nodes.

**Symptom.** Replay waited for the transaction, whose next statement waited for replay.

**Cause.** PostgreSQL lists the conflicting transactions once, and waits for each to end. The library compared the session's present xmin, which is 0 between statements. It also missed the conflicts of stock redo and of `DROP TABLESPACE`.

**Fix.** The library no longer computes conflicts. When the startup process sleeps with the wait event of a snapshot or tablespace conflict, a hook on `nanosleep` copies PostgreSQL's own list to shared memory.

**Test.** `read_consistency::comparison::each_kind_of_conflict_ends_the_wait_of_only_the_conflicting_session`.

**Cost.** Four bytes of shared memory for each backend.

**Rejected.** The wait event alone does not say for whom replay waits, so unrelated transactions would get 40001. A second call of `GetConflictingVirtualXIDs` can return another list.
