# A stalled promotion fences a newer primary and exits

**Found by** a model testing compute nodes.

**Symptom.** A partition held a promotion's fence while another primary started with a higher `max_connections`. The read node then fenced that primary, and
exited because it cannot replay that setting. No commit was lost, and the next `postgres start` succeeds.

**Cause.** The promotion checks the settings before its fence, and `open_writer` has no condition.

**Fix.** Once a promotion has caught up, its node lowers the capacity settings in any later parameter change to its own, and keeps replaying. It then replaces
the newer primary, as it does with equal settings. The settings only size the tables of a standby's transactions and locks, and PostgreSQL exits if one overflows.

**Test.** `metadata::failed_start::stalled_promotion_replaces_a_primary_with_higher_capacity_settings`.

**Cost.** A node whose promotion fails after such a change keeps replaying, where it would have paused.

**A newer primary that uses its capacity.** The node still exited if that primary had more transactions, prepared transactions or exclusive locks than it could hold.
A promotion's fence now names the session that preceded its check, and the promotion starts again if another has opened
(`stalled_promotion_spares_a_primary_that_uses_its_higher_capacity`). Abandoning the call when another primary registers was no fix: the request may
already have fenced that primary.

**Limit.** The check cannot see the settings of a primary that has fenced but has not logged them yet. If the promotion's own fence then stalls until that
primary uses its higher capacity, the node exits as before. With `--role auto` it starts again by itself.
