# A forced recovery counted disks that its own log made stale

**Found by** seed 290 of the simulator, after an unrelated change had shifted its random draws.

**Symptom.** With five replicas, `log force-recover` elected a leader that committed nothing. No record was lost.

**Cause.** The command declares just enough disks current for a quorum, and counted two that claimed to be proven. The longest log ended with the uncommitted first entry of a
`log recover`, which had declared those two lost. They became stale as soon as they heard of it.

**Fix.** `select_forced_replicas` first renews the proof of every proven disk that the quorum needs. That alone makes no quorum, so no leader is elected between the requests.
The command and both simulators now share that function.

**Test.** `quorum::tests::forced_recovery_renews_the_proofs_that_its_quorum_needs`.

**A second case.** In seed 3,844 the survivors still held the statement of an earlier `log recover`. It elected the new epoch's leader, which then declared the forced disks lost.
Joining a forced recovery now ends that statement (`forced_recovery_ends_the_statement_of_log_recover`).
