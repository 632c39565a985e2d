# A restored page kept the LSN from before its image

**Found by** a model reviewing an earlier fix.

**Symptom.** None was seen. Without a page cache, a read just after the first sweep could get an empty BRIN range map. The agent's later read position hides it after a moment.

**Cause.** The first primary logged a copy of each restored page, and the sweeper discarded the local page under its old LSN.

**Fix.** The logged copy replaces the local page.

**Test.** `first_primary_reads_restored_pages_after_their_images` compares a local page's LSN with the page servers'.

**Cost.** One local write for each such page.
