# A deletion destroyed a cluster that had just been detached

- **Found by:** a model that tested the fixes for 0.4.0 on real processes.
- **Symptom:** `branch delete ID` overlapped `branch detach`. Both succeeded, and the archive was gone.
- **Cause:** the deletion wrote before it read the detachment's marker, but the detachment read nothing after its write.
- **Fix:** the deletion reads `import-complete` after it has written the tombstone. Each run of a detachment reads the tombstone and the identity after that marker exists. So at least one of them fails. Reading `source-linked` was rejected: an earlier run of the detachment deletes it too.
- **Test:** `detachment_fails_while_a_deletion_may_commit`, and `concurrent_deletion_never_removes_a_detached_cluster`, which pauses both commands at each of their writes.
- **Cost:** after an interrupted deletion that overlapped a detachment, `branch delete` had to be repeated before `branch detach` succeeded.
- **Superseded:** a second deletion could withdraw the tombstone, so [one conditional write](bug-paused-deletion-destroys-detached-cluster.md) now decides, and the first test is gone.
