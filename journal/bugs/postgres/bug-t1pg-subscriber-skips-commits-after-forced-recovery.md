# After a forced recovery, a subscriber skipped new commits

Found by a model testing PostgreSQL on the cluster.

**Symptom.** It caught up without an error, and lacked 1,900 of 4,000 new rows.

**Cause.** Slots were dropped only if their last save was past the log's end, but a consumer can be ahead of its slot.

**Fix.** A takeover drops the slots of an earlier epoch, unless the log has the last primary's clean shutdown.

**Test.** `epochs::forced_recovery_drops_the_slots_of_a_crashed_primary_once`.

**Cost.** A forced recovery that lost nothing also drops the slots, since that cannot be known.
