# DROP SUBSCRIPTION on a restore dropped the slot of its source's table copy

**Found by** a model testing compute nodes.

**Symptom.** The source's worker failed for good, and its table kept 1 of 3 rows.

**Cause.** Even without a `slot_name`, PostgreSQL drops the publisher's slot of each unfinished table. That slot's name has two OIDs and the system identifier, which a restore or a branch shares with its source.

**Fix.** Before a subscription without a `slot_name` is dropped, the library marks its tables as synchronized. PostgreSQL then removes their origins, but no slot, which is what its manual describes.

**Test.** `metadata::branches::dropped_subscription_of_a_restore_keeps_the_slot_of_its_sources_table_copy`.

**Cost.** After `SET (slot_name = NONE)` on any node, unfinished copies leave their slots at the publisher too.

**Rejected.** Clearing `subconninfo` would lose the password that resuming after a real loss needs, and would fail the drop for an owner with `password_required`.
Deleting the unfinished rows at the first start would silently stop those tables of a resumed subscription.
