# After a forced recovery, checkpoints failed

Found by a model testing PostgreSQL on the cluster.

**Symptom.** PostgreSQL could not flush WAL up to a page's LSN, and a clean shutdown crashed.

**Cause.** The archived free space maps had pages with LSNs in the lost WAL.

**Fix.** Such a page is restored as an empty one.

**Test.** `metadata::start_and_promotion::start_restores_no_free_space_page_from_past_the_end_of_the_log`.

**Cost.** The free space that it described is unused until a `VACUUM`.
