# An upgrade adopted another cluster's store of 0.1.0

- **Found by:** a model reviewing the store; a model testing backup and restore reproduced it.
- **Symptom:** the server returned the other cluster's page.
- **Cause:** a version 1 manifest names no owner and no origin, and the migration gave it both unchecked.
- **First attempt:** a comparison of 1,000 pages with the other copies, for at most 10 s. It missed a single different page, and served the
  store if no copy answered. The unconfirmed store also wrote snapshots.
- **Fix:** a migrated store takes no client and writes no snapshot until all its pages equal another copy's. If no copy answers, they are
  compared with a reconstruction from the archive, or under `no_archive` from the untrimmed log. After a difference the server refuses to
  start until the operator decides, since either side may be the wrong one. A rebuild of every store was rejected: it would replace good
  pages with a foreign peer's, or with a snapshot that lacks pages.
- **Second fix:** formats other than `native` compared 1,000 pages, half of which had to differ, on the assumption that their redo had changed.
  PostgreSQL's has not since 2a70dea, so every format is now compared in full. After an upgrade from 2a70dea with six index types, all 4,458
  pages equalled the other copy's, and the archive's. A custom format whose redo changes at this upgrade may be refused.
- **Limit:** a copy that an earlier release rebuilt from the foreign store confirms it, and so does a second foreign store. Only the newest version
  of each page is compared. In an archive of 0.1.0, a snapshot of another archive with the same `cluster_id` is not detected.
  A comparison with the archive in every case was rejected: each upgrade would download the database and depend on the archive, and a snapshot of
  0.1.0 proves no difference. A store whose every copy was already foreign at the upgrade cannot be detected, so docs/upgrading.md lists it under the data that may already be wrong.
- **Test:** `upgrade_refuses_the_store_of_another_cluster_while_the_other_copy_is_down`, `migrated_store_is_refused_if_it_differs_from_the_other_copy`,
  `migrated_store_is_refused_if_it_differs_from_the_log` and `migrated_postgres_store_is_refused_if_one_page_differs`.
- **Cost:** the first start after 0.1.0 reads the whole store and its peers' copies before it takes clients. It waits while nothing can confirm
  it, until the operator deletes `worker-N.unverified`.
