# A removed last segment gave too few rows

**Found by** a model testing the fixes of 0.4.0.

**Symptom.** After another program had removed `16384.1`, a query omitted its rows, and `VACUUM FULL` lost them for good.

**Cause.** Lengths were checked only on open files. `mdnblocks` takes a segment that it cannot open for the end of the relation.

**Fix.** If a later segment with a recorded length is missing, `open` reports the loss to the agent and creates an empty file, which fails the check of its length.

**Test.** `local_damage::statement_on_a_relation_without_its_last_segment_fails`.

**Cost.** One lookup of a length for each failed `open` of a later segment.

**Rejected.** Another `errno`: `mdnblocks` ignores it.
