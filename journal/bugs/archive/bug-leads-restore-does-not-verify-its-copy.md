# `restore` released its source without reading its copy back

Found by a model testing branches and restores on real processes.

**Symptom.** It reported an independent cluster whose pack was damaged.

**Cause.** Only `branch detach` verified.

**Fix.** The command and the page servers read each pack and manifest back before the snapshot counts. A repeated command first verifies what earlier runs have written. Damage of the copy keeps the pin and the link.

**Test.** `branch_faults::copy_that_the_store_damages_replaces_no_source`.

**Cost.** A restore downloads its copy once. The time was not measured.

An import reads its objects back in the same way, since its files may be deleted next.
