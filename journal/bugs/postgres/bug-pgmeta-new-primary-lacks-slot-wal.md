# A new primary's local copy lacked the WAL of its slots

Found by a model reading the compute node's code.

**Symptom.** If the archive was lost just after a change of primary, a slot's old WAL did not reach the new archive.

**Cause.** The primary copied that WAL only in the background, from 0.5 s after its start.

**Fix.** It reports that it is ready only once it has copied all of that WAL, and waits out an outage of the archive for it. A local failure, such as a
full disk, and WAL that the cluster has lost end the wait with a warning.

**Test.** In `metadata::new_archive`: `primary_has_the_wal_of_its_slots_once_it_is_ready` and
`promotion_returns_only_after_the_node_has_copied_the_wal_of_its_slots`.

**Cost.** `start` and `promote` report later if slots retain WAL. PostgreSQL accepts connections as early as before.

**First attempt.** Release 0.2.0 waited for at most 1 GiB, because the report also ended `--timeout`: one abandoned slot would have made every
`start --timeout` shut down a primary that already accepted commits. The timeout now ends when PostgreSQL opens. A copy before the fence would stop
writes for that long after a crash, and was not built.
