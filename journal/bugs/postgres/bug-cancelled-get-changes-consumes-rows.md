# A cancel during the save of a slot consumed its rows

**Found by** a model reviewing an earlier fix.

**Symptom.** `pg_logical_slot_get_changes` failed with a cancel or a timeout, and the next call returned nothing.

**Cause.** The call waits for the archive after it has advanced the slot. If the save then succeeded, the pending interrupt discarded the rows.

**Fix.** With an interrupt pending after the save, the library restores the slot in memory, in its file and in the archive, and raises the interrupt.

**Test.** `call_that_is_cancelled_during_a_slow_save_consumes_no_changes`.

**Cost.** A second save. As on a stock server, an error later in the statement still consumes the rows.

**Comparison.** With a random `statement_timeout` of 1 to 40 ms, a compute node consumed the rows of 13 failed calls among 2,428, and stock PostgreSQL 18.6 those of
103 among 5,000. On neither did a successful call omit a row.
