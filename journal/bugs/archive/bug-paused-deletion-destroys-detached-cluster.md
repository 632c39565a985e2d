# A paused deletion destroyed a cluster that was detached meanwhile

- **Found by:** a model that read the fix of [the overlap of both commands](bug-branches-delete-destroys-concurrent-detach.md).
- **Symptom:** `branch delete` paused before it removed `identity`. A detachment failed, a second deletion withdrew the tombstone, and a second detachment succeeded. The first deletion then removed the cluster. The test also found a shorter way: `branch create` linked the branch again and withdrew the tombstone, after which it could be detached or get a branch.
- **Cause:** the object that announced a deletion could be withdrawn while that deletion still ran.
- **Fix:** both commands create `outcomes/ARCHIVE_ID` with a conditional write, and only its creator's kind of command continues. A link and a new pin are refused once it names the deletion. Both withdrawals are gone ([design](../../design/archive/branch-states.md)).
- **Test:** `paused_deletion_never_removes_a_cluster_that_is_detached_meanwhile` and `paused_deletion_never_removes_a_branch_that_is_linked_and_used_meanwhile` hold each write of the deletion, after each write of a detachment. They replace `detachment_fails_while_a_deletion_may_commit`, which asserted the withdrawal.
- **Cost:** a command that is interrupted after that write can only be finished, not reversed. A branch has one more object, which release 0.3.0 ignores.
