# PostgreSQL 18.0 lost committed rows after an interrupted truncation

**Found by** a model testing compute nodes.

**Symptom.** A read node, its promotion and every later primary had 600 of 640 rows.

**Cause.** The truncation ended among pages that `COPY` had added without WAL, so the replaying node's file was shorter than the target. Before 18.2, redo caches the target as the length,
and skipped records then never extended the file.

**Fix.** The library extends the main fork to the target before that redo. The tests of redo and snapshots now also run on 18.0.

**Test.** `recovery::rows_survive_in_unlogged_pages_that_a_truncation_has_kept`, which compares the lengths and so fails on every release without the fix.

**Cost.** None.
