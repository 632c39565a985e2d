# VACUUM's repair of a visibility map was lost

**Found by** a model testing compute nodes.

**Symptom.** Deleted rows returned after a clean restart.

**Cause.** The repair has no WAL.

**Fix.** The library recognizes VACUUM's warning, and makes the repair itself at once, with images of the map page and the heap page.
The first fix waited for VACUUM's commit, so it missed a cancelled VACUUM, and saw no warning that `log_min_messages` hid. PostgreSQL's variable
now never exceeds `warning`, and the log hook applies the configured level.

**Test.** The three tests `incomplete_wal::repair_of_a_visibility_map_*`.

**Cost.** Two images for each repair. Hidden warnings are formatted, and another extension's log hook can see them.
