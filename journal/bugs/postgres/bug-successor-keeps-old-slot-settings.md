# A successor with an old `wal_level` never took over

**Found by** [a model's test of automatic failover](../../reviews/failover-test.md).

**Symptom.** After `ALTER SYSTEM SET wal_level = logical`, a restart of the primary and a new logical slot, a read node that had not restarted was still the `successor`.
When the primary died, it refused every nomination, and the cluster had no primary.

**Cause.** A promotion keeps the `wal_level` and `max_replication_slots` of the node's start. Only settings that pause replay restarted a node.

**Fix.** After that refusal, a nominee starts again as the primary, which applies the saved configuration. It tries once for each session that it would replace,
so a node whose `--set` is too low does not close its sessions at each nomination.

**Test.** `failover::successor_starts_again_if_a_slot_needs_a_changed_setting`.

**Cost.** That failover takes a start instead of a promotion, and has an empty cache.
