# A switchover to a paused primary reported success

**Found by** a model testing failovers.

**Symptom.** `switchover --to` named the primary 1.5 s after its pause, and exited with 0.

**Cause.** The command accepted a report that was up to 3 s old.

**Fix.** The leader lists each report's age. If the node is already the primary, the command waits for a sign of life from after its own start.

**Test.** `failover::switchover_to_the_primary_succeeds_only_while_it_answers`.

**Cost.** Such a command takes about 0.6 s.
