# Redo deleted an init fork that it reopened

**Found by** a model testing compute nodes.

**Symptom.** After a checkpoint inside the build of an unlogged hash index, every later primary had a corrupt index, and a read node could stop.

**Cause.** The removal of a stale main fork ran after any `EEXIST` in recovery. An earlier fix made it match the init fork's own path, and redo
tries to create that fork again after each checkpoint record.

**Fix.** Only the first segment of a main fork starts the removal.

**Test.** `init_fork_survives_a_checkpoint_between_its_records`.

**Cost.** None.
