# A start ignored an overlapping change of `shared_preload_libraries`

**Found by** a model reading the start of a primary.

**Symptom.** The previous primary acknowledged the `ALTER SYSTEM`, and the new one opened with the earlier value until its next restart.

**Cause.** The agent adds its own library to that setting on the command line, and read the value before the takeover merged the last edits.

**Fix.** A primary reads it again after the takeover.

**Test.** `metadata::start_and_promotion::start_loads_the_libraries_of_an_overlapping_alter_system`.

**Cost.** One more `postgres -C` between the fence and the start of PostgreSQL.
