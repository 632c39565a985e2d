# A backup from an `--lsn` node could not checkpoint

Found by a model testing PostgreSQL on the cluster.

**Symptom.** The stock server could not flush WAL up to a page's LSN.

**Cause.** The node got the newest free space maps, with LSNs after its position.

**Fix.** Such a page is restored as an empty one.

**Test.** `metadata::start_and_promotion::start_restores_no_free_space_page_from_past_the_end_of_the_log`.

**Cost.** The free space that it described is unused until a `VACUUM`.
