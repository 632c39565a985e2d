# `ALTER SYSTEM` failed on a read node whose promotion had failed

Found by a model reading the compute node's code.

**Symptom.** Once another primary had started, every `ALTER SYSTEM` on that node failed. Before that, its changes went to the whole cluster.

**Cause.** A failure between the takeover and the end of recovery left the node saving its files as the primary.

**Fix.** Such a failure makes its files local again.

**Test.** `metadata::failed_start::alter_system_stays_local_after_a_failed_promotion`.

**Cost.** None.
