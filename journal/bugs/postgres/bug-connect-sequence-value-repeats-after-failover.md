# A committed nextval was given out again after a failover

**Found by** a model testing failovers as an application.

**Symptom.** A session committed the value 2, and the successor returned 1, 2 and 3.

**Cause.** Another session's unsaved record had reserved 32 values. The commit had no WAL of its own, and so waited for none. Stock PostgreSQL has the same code.

**Fix.** A synchronous commit that has called `nextval`, and would flush nothing, saves all inserted WAL.

**Test.** `reserved_values::committed_sequence_value_is_not_repeated`.

**Cost.** Such a commit waits for the log whenever any WAL is unsaved.
