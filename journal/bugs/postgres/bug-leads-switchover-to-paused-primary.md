# A switchover to a paused primary reported success

**Found by** a model testing failovers.

**Symptom.** `switchover --to` named the primary 1.5 s after its pause, and exited with 0.

**Cause.** The command accepted a report that was up to 3 s old.

**Fix.** The leader lists each report's time. If the node is already the primary, the command waits for a new report without a hang.

**Test.** `failover::switchover_to_the_primary_succeeds_only_while_it_answers`.

**Cost.** Such a command takes about 0.6 s.

**Rejected.** The first fix compared a report's age with the command's own clock. The leader's clock advances by at most 200 ms for each tick, so under load it understates the age.
