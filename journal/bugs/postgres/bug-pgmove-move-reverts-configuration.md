# The move reverted the configuration

**Found by** a model testing the import and the move.

**Symptom.** A role that `pg_hba.conf` rejected logged in.

**Cause.** The first primary took the files of the import.

**Fix.** [The snapshot at the end of a stream](bug-pgmove-move-empties-unlogged-tables.md) has the server's last files.

**Test.** `stream_end::move_keeps_what_the_wal_lacks`.

**Cost.** No further cost.
