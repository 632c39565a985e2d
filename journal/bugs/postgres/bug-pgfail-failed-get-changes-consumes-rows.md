# A failed `pg_logical_slot_get_changes` consumed its rows

Found by a model testing the failures of compute nodes.

**Symptom.** In an archive outage the call failed, and the next call returned nothing.

**Cause.** PostgreSQL advances the slot in shared memory before it saves it.

**Fix.** The library remembers the slot's state when an SQL function starts to read WAL, and puts it back if the save fails.

**Test.** `metadata::slot_files::call_that_fails_in_an_archive_outage_consumes_no_changes`.

**Cost.** None.
