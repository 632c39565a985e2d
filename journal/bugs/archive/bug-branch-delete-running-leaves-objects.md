# Deleting a running branch left objects that blocked its prefix

Found by a model testing branches and restores on real processes.

**Symptom.** Its replicas claimed the archive again and uploaded. No command could remove that or reuse the URL.

**Cause.** `identity`, which the nodes check, was deleted last, and without it nothing showed that the objects were garbage.

**Fix.** `identity` goes first. `branch delete ID` keeps the tombstone of a branch that has ever started, by which `branch delete` or the next creator removes late uploads. Deleting until the listings stay empty was rejected, since an upload can be later than any wait.

**Test.** `branch_faults::uploads_of_a_deleted_branch_block_no_cluster_on_its_prefix`.

**Cost.** One small object stays.
