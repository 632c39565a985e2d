# The sweeper discarded command ids

**Found by** a model testing compute nodes.

**Symptom.** A cursor saw about 42,700 rows that were inserted after it.

**Cause.** That of [the checkpointer's bug](bug-pgread-checkpointer-drops-command-ids.md): the sweeper is outside the process
array too.

**Fix.** The same.

**Test.** `retention::fetch_from_cursor_after_sweep`.

**Cost.** None.
