# Archives of 0.1.0 and 0.1.1 could be incomplete without a trace

- **Found by:** models reading the archive's code.
- **Symptom:** exports, restores and rebuilds silently lacked the pages that an old snapshot's writer had skipped (bug-backup-snapshot-skips-pages-after-move.md),
  once the log before it had expired. A restore lacked an old named object that was lost or unlisted (bug-restore-omits-unlisted-object.md).
- **Cause:** nothing records which pages or objects there should be.
- **Fix:** both are refused unless `[archive]` has `accept_unverified_snapshots`. The check of snapshots is in `reconstruct_history`, which every reader passes.
  A page's repair and a store's comparison bypass it, because they trust only the pages that such a snapshot has.
- **Test:** `export_refuses_an_incomplete_snapshot_without_the_log_before_it`, `rebuild_from_an_unverified_snapshot_waits_until_it_is_accepted`,
  `restore_copies_an_unlisted_object_of_an_earlier_release_or_fails` and `object_of_an_interrupted_write_stops_a_restore_only_in_an_old_archive`.
- **Cost:** a position from before the upgrade needs the option once its log is the only other source and has expired.

## Why a snapshot can only be refused

Take two clusters with the same log after the snapshot's start. In the first, an expired record wrote a page that the snapshot skipped. In the second, that record wrote another page
that the snapshot has, with the bytes that it already held. A manifest lists the blocks that were written, and neither a page count nor a file size. So both archives
hold the same pages and log, and the right export has the page in one case only.

| Other evidence | Why it is not enough |
|---|---|
| The page servers | Each takes its snapshots again after the upgrade. They cannot answer for a position behind their horizon, and a restore or rebuild runs because they are lost. |
| Older snapshots and log | They are used wherever they reach back to a verified snapshot, an import or the empty start. |
| A later record for a page that the snapshot lacks | Any record can be a page's first. |

0.2.0 left this open, since a refusal makes most such archives unusable although most are complete, and an automatic rebuild has no operator. A configuration key answers both:
the rebuild retries, and `status` names the key. Plain use does not meet it, because of the new snapshots. A worker without any page did not take one, and now does.

## When a named object is refused

Only the listing gives an old object's name, so the sign of an incomplete index is a listed object without an entry.

| Rule | Verdict |
|---|---|
| Refuse every archive that 0.1.0 or 0.1.1 created | It would stop every restore of such a cluster for good, and no command writes these objects. |
| Refuse every object without an entry | A write in progress, or one crash between the object and its entry, would fail restores. |
| The same, only if the archive has no index or its identity lacks `indexes_objects` | Chosen. |
| Let the owner index what it lists | Unsound: it can index a name whose object is being deleted, which fails every later restore. |

If every old object is lost or unlisted, the archive equals one that never had any, and no rule can tell.
