# The stream refused the true primary after the documented import

**Found by** a model testing failovers.

**Symptom.** `the primary has removed its WAL`, and only a new import helped.

**Cause.** `pg_basebackup --slot` can move the slot past the backup's last segment, which is the only proof that a server is not a
diverged clone.

**Fix.** Partial. The documented steps now create the slot first and keep `pg_basebackup` from moving it. After the earlier steps
the refusal remains possible: [a slot's position and a back link](../../design/postgres/postgres-stream-continuity.md) can both be equal on a clone.

**Test.** `stream_continuity` covers the refusal and a retained segment; nothing in the code changed.

**Cost.** One more command.

**Failed attempts.** A second search for a proof, by reading, found none. Two idle clones that are each backed up with `--slot` have equal slots, equal
back links and equal record positions, so only the removed segment tells them apart.

| Evidence | Why it is no proof |
|---|---|
| The backup history file | The server removes it at the backup's end unless it archives, and replication cannot read it. |
| The slot's `inactive_since` | It needs an SQL connection, and a restart resets it. |
| The previous LSN in later page images | It finds a difference only in the pages that the server changes next. |
| The next checkpoint's transaction id and OID | Clones can have equal or larger ones. |
| The slot's existence, since a base backup copies no slot | A file system snapshot copies it, and a clone's own backup with `--create-slot` makes one. |
| A comparison of every page | It needs a new base backup, so it costs as much as the new import that the error recommends. |
