# VACUUM's repair of a visibility map was lost

**Found by** a model testing compute nodes.

**Symptom.** Deleted rows returned after a clean restart.

**Cause.** The repair has no WAL.

**Fix.** The library recognizes VACUUM's warning, and logs the heap page and the map page before VACUUM's transaction ends. It
misses the repair if `log_min_messages` hides warnings, or if VACUUM is cancelled.

**Test.** `incomplete_wal::repair_of_a_visibility_map_survives_a_crash`.

**Cost.** Two images for each repair.
