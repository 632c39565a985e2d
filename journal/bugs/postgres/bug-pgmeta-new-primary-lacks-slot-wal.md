# A new primary's local copy lacked the WAL of its slots

Found by a model reading the compute node's code.

**Symptom.** If the archive was lost just after a change of primary, a slot's old WAL did not reach the new archive.

**Cause.** The primary copied that WAL only in the background, from 0.5 s after its start.

**Fix.** It copies it before it reports that it is ready, unless slots retain over 1 GiB.

**Test.** `metadata::new_archive::primary_has_the_wal_of_its_slots_once_it_is_ready`.

**Cost.** `start` and `promote` report later if slots retain WAL. PostgreSQL accepts connections as early as before.

**Limit.** With more than 1 GiB, the copy completes only after that report. `primary_has_wal_beyond_the_awaited_amount_once_it_is_ready` lowers the limit, and is
expected to fail. The slot's consumer gets PostgreSQL's error for a removed segment, and no commit is lost.

Until the copy ends, that WAL is only in the archive and in the previous primary's directory, so nothing but a later report protects it. The report also ends
`--timeout`. Without the limit, one abandoned slot would make every `start --timeout` shut down a primary that already accepts commits, and `promote` would take as
long as the copy. A copy before the fence would stop writes for that long after a crash. Neither was built.
