# One listing without a pin destroyed a branch

Found by a model testing branches and restores on real processes.

**Symptom.** The pin was absent for 3 s, and retention deleted the branch's base.

**Cause.** Retention trusted one listing of one object.

**Fix.** Each pin has two copies, in two directories. Either keeps the position, and each pass writes a missing one again, which also upgrades the pins of 0.3.0. See [the design](../../design/archive/branch-states.md).

**Test.** `branch_faults::pin_outlasts_the_loss_of_each_copy_in_turn`.

**Cost.** Three more listings for each pass. A pin that a process of 0.3.0 releases comes back, until `branch delete ID` removes it.
