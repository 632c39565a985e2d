# A branch or a restore used the slots of its source's subscriptions

**Found by** reading.

**Symptom.** `DROP SUBSCRIPTION` on a branch dropped the parent's slot at the publisher. A restore also ran the subscription, so a source that still ran missed the changes that the restore received.

**Cause.** The copy's catalog names the same publisher and slot. The first fix, for branches only, set `max_logical_replication_workers = 0`. That left the statements, and gave the branch no subscriptions of its own.

**Fix.** The copy gets the user file `surgepage_inherited_subscriptions`. While it exists, the launcher and every statement about a subscription wait. A temporary worker disables the
subscriptions and clears their slot names, as the two `ALTER SUBSCRIPTION` statements of PostgreSQL's manual do, and then removes the file durably. A crash in between repeats it.

A restore that replaces its source is treated alike. The slot may have passed the restored position, and resuming would then skip changes without an error.

| Rejected | Why |
|---|---|
| Editing the catalog's page at the end of redo | A tuple would have to be rebuilt by hand, and nothing shows after a crash whether the edit was logged. |
| A permanent worker | It needs a higher `max_worker_processes` on every node. |
| Recognizing inherited rows by their xmin | A frozen row's xmin is ambiguous after a wraparound. |

**Tests.** `metadata::branches`, for both commands.

The slots of unfinished table copies needed [a further fix](bug-pgauto-branch-drops-sync-slot.md).
