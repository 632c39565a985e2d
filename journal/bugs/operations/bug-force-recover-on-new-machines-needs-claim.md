# The runbook for a forced recovery lacked the steps for new machines

**Found by** a model testing the log service. 092edbd needs no such steps.

**Symptom.** Two of three log replicas were replaced at new addresses, and the survivor restarted with the new `cluster.toml`.
`log force-recover` recovered the log, and then failed with "the archive belongs to the log replicas at". Appends failed until `archive claim`.

**Cause.** Most replicas have unannounced new addresses, as in a copy of the cluster, so the refusal is intended. The runbook named neither
`log replace-replica` nor `archive claim`.

**Fix.** The runbook has both steps and `servers add`, and the changelog has the change of behavior. The code is unchanged.

**Test.** None in CI. A model followed the steps on real processes, with and without `log replace-replica`, with and without new page server
addresses, and once with a lost archive. Each run ended with an append and correct reads. The old machines refused connections; none was silent.

**Cost.** None.
