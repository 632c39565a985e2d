# A detached branch still read earlier positions from its parent

Found by a model testing the archive's reader on real processes.

**Symptom.** Once the parent was deleted, such reads timed out instead of failing with `too_old`.

**Cause.** The reader knew only the state in which it had opened the archive.

**Fix.** After a failed read, it checks whether the branch is detached.

**Test.** `long_lived_reader::position_before_a_detached_branch_expires_with_its_parent`.
