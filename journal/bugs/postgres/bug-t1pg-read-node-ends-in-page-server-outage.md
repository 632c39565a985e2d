# A page server outage ended a read node

**Found by** a model testing compute nodes.

**Symptom.** Redo failed after 60 s.

**Cause.** The read timeout applied to the startup process.

**Fix.** That of [the cancelled split](bug-pgread-cancel-in-btree-split.md).

**Test.** `cancellation::redo_outlasts_the_read_timeout`.

**Cost.** No further cost.
