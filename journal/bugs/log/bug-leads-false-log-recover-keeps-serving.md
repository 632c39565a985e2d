# After a false `log recover`, the log served on although the last holder had returned

- **Found by:** a model that tested release 0.3.0 on real processes.
- **Symptom:** reads gave the earlier value, new batches reused the positions, and `status` exited with 0.
- **Cause:** no disk can know whether its last entries were acknowledged, and the leader assumed that they were not.
- **Fix:** the leader gives out no position while such a replica runs, and `status` fails. The operator decides by stopping or wiping it.
- **Test:** `returning_replica_keeps_a_last_batch_that_its_disk_does_not_show_as_saved`.
- **Cost:** after a true statement, a lost leader that returns with unsaved entries also stops writes, unless it was wiped first. `log recover` says so.
- **Rejected:** recording it as a loss, which would end a true statement in a forced recovery.
