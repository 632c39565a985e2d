# Archives of earlier releases can be incomplete without a trace

Both bugs are **open**, and no fix is possible that keeps those archives usable. Models reading the archive's code found them. This page is an argument; no code was tried.

## A snapshot without `is_verified` can lack pages

- **Symptom:** if the log before such a snapshot has expired, exports, restores and rebuilds lack the pages that its writer skipped (bug-backup-snapshot-skips-pages-after-move.md).
- **Test:** `export_refuses_an_incomplete_snapshot_without_the_log_before_it`, which is expected to fail.

Take two clusters with the same log after the snapshot's start. In the first, an expired record wrote a page that the snapshot skipped. In the second, that record wrote another page
that the snapshot has, with the bytes that it already held. Retention has deleted the record and every older snapshot. A manifest lists the blocks that were written, and neither a
page count nor a file size. So both archives hold the same pages and log, and the right export has the page in one case only. No reader of the archive can tell them apart.

| Other evidence | Why it is not enough |
|---|---|
| The page servers | They are used already: each takes its snapshots again after the upgrade. They cannot answer for a position behind their horizon, and a restore or rebuild runs because they are lost. |
| Older snapshots and log | They are used already wherever they reach back to a verified snapshot, an import or the empty start. |
| A later record for a page that the snapshot lacks | Any record can be a page's first. |

The only sound rule refuses every such snapshot. It recovers no page, and it makes every archive of those releases unusable once its first segment has expired, although most
are complete. An automatic rebuild has no operator who could accept the risk. The exposure ends one `retention` after the upgrade, when the verified snapshots have replaced the others.

## A named object without an index entry can be omitted

- **Symptom:** `restore` lacks an object that an earlier release wrote last, if it is lost, or absent from a valid listing (bug-restore-omits-unlisted-object.md).
- **Test:** `restore_copies_an_unlisted_object_of_an_earlier_release_or_fails`, which is expected to fail.

Only the listing gives such an object's name, so an archive whose listing omits it equals one that never had it. Listings that agree prove no more than one.
The archive's owner could index what it lists, but that does not help an archive whose cluster never ran this release, or an object that is omitted by then. It is also unsound.
A deletion removes the index entry and then the object, and one by an earlier release removes no entry. An owner that lists before the object is gone and indexes afterwards leaves
a name without an object, which fails every later restore.

A program that uses `Archive::put_object` can index its own objects by writing each once more. No command of the product writes an object that `restore` copies this way.
