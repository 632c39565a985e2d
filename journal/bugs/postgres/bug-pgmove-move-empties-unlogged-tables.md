# The move emptied unlogged tables

**Found by** a model testing the import and the move.

**Symptom.** 0 of 1,000 rows, with no message.

**Cause.** A stream carries only WAL.

**Fix.** [The end of a stream](bug-pgmove-move-accepts-incomplete-stream.md) publishes a snapshot of the stopped server, with the
files of its shutdown.

**Test.** `stream_end::move_keeps_what_the_wal_lacks`.

**Cost.** That step reads the WAL since the last snapshot.
