# A new primary fenced the old one, opened and exited

Found by a model testing the failures of compute nodes.

**Symptom.** Both copies of an old commit status chunk were damaged, and no primary remained.

**Cause.** Old SLRU segments were restored only after the node had opened.

**Fix.** A start or a promotion restores every segment before it fences. On damage it refuses, and the next start uses an older snapshot.

**Test.** `metadata::slru_segments::lost_old_segment_fails_a_start_before_it_fences_the_primary`.

**Cost.** A primary's start in an empty directory grows with the size of the commit and multixact status. Read nodes still defer it.
