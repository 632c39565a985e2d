# A stream accepted WAL of the minimal level

**Found by** a model testing the import and the move.

**Symptom.** A loaded table was empty after the move.

**Cause.** Only a change to that level was refused, not a source that was imported at it.

**Fix.** The level is tracked from the control file. A stream, its end and a primary's start refuse a relation that was created at
it.

**Test.** `stream_end::stream_refuses_a_table_that_was_loaded_at_the_minimal_level`.

**Cost.** None.
