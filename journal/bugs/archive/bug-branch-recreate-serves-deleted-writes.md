# A re-created branch served the deleted branch's writes

Found by a model testing branches and restores on real processes.

**Symptom.** After an interrupted `branch delete`, `branch create` succeeded, and the new branch read the old one's index.

**Cause.** A half-deleted archive had the same markers as a half-created one.

**Fix.** A deletion writes a tombstone and deletes `identity` before any other object. The next creator finishes it, and draws a new archive id. A creation also empties an archive that was never linked, which covers what 0.3.0 has left. See [the design](../../design/archive/branch-states.md).

**Test.** `interrupted_commands`, `branch_faults::creation_adopts_no_object_of_a_branch_that_0_3_0_has_half_deleted`.

**Cost.** A deletion needs one write in the branch's archive. If that store is full, `--is-lost` still frees the parent.
