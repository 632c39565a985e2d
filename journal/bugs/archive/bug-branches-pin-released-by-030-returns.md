# Retention restored the pins that 0.3.0 had released

Found by a model testing branches and restores on real processes. Partly fixed.

**Symptom.** The parent runs 0.4.0. A restore's page servers of 0.3.0 finish their copy, or 0.3.0's `branch detach` or `branch delete` runs. The pin stays in `branch list`, and the parent never frees its space.

**Cause.** 0.3.0 deletes only `branches/NAME`. `branch-copies/NAME` still counts, and a retention pass writes the first copy again.

**Fix.** Before a pass repairs a first copy, it opens the archive that holds the pin. If that has `import-complete`, the pass deletes the pin.

**Test.** `branch_faults::pin_that_0_3_0_releases_after_the_copy_is_not_repaired`.

**Cost.** The parent's log leader reads another cluster's archive once for such a pin, for at most 10 s.

**Still open.** 0.3.0's `branch delete` leaves no archive. A live branch whose directory the leader cannot see, and whose first copy is lost, looks the same, so the pin is kept; `branch delete ID --is-lost` removes it. `branch_faults::pin_of_a_branch_that_0_3_0_deletes_is_not_repaired` is expected to fail.
The pin also returns if the leader cannot read the holder's archive, or if the pass falls between a restore's release and its `import-complete`. `branch delete ID` removes it then.
