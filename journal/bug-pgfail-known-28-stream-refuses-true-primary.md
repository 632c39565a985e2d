# The stream refused the true primary after the documented import

**Found by** a model testing failovers.

**Symptom.** `the primary has removed its WAL`, and only a new import helped.

**Cause.** `pg_basebackup --slot` can move the slot past the backup's last segment, which is the only proof that a server is not a
diverged clone.

**Fix.** Partial. The documented steps now create the slot first and keep `pg_basebackup` from moving it. After the earlier steps
the refusal remains possible: [a slot's position and a back link](postgres-stream-continuity.md) can both be equal on a clone.

**Test.** `stream_continuity` covers the refusal and a retained segment; nothing in the code changed.

**Cost.** One more command.
