# A start that overlapped a clean shutdown emptied the unlogged tables

Found by a model testing PostgreSQL on the cluster.

**Symptom.** Both commands succeeded, and the rows were gone.

**Cause.** The start kept the snapshot that it had chosen before the shutdown.

**Fix.** After the fence, the start begins again if a later snapshot is of a shutdown. A shutdown fails if another primary has registered
before its snapshot was stored.

**Test.** `metadata::start_and_promotion::start_that_overlaps_a_clean_shutdown_gets_its_unlogged_tables`.

**Cost.** Such a start restores its files twice.
