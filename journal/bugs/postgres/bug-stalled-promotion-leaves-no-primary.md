# A stalled promotion fences a newer primary and exits

**Found by** a model testing compute nodes.

**Symptom.** A partition held a promotion's fence while another primary started with a higher `max_connections`. The read node then fenced that primary, and
exited because it cannot replay that setting. No commit was lost, and the next `postgres start` succeeds.

**Cause.** The promotion checks the settings before its fence, and `open_writer` has no condition.

**Fix.** Once a promotion has caught up, its node lowers the capacity settings in any later parameter change to its own, and keeps replaying. It then replaces
the newer primary, as it does with equal settings. The settings only size the tables of a standby's transactions and locks, and PostgreSQL exits if one overflows.

**Test.** `metadata::failed_start::stalled_promotion_replaces_a_primary_with_higher_capacity_settings`.

**Cost.** A node whose promotion fails after such a change keeps replaying, where it would have paused.

**Limit.** The node still exits if the newer primary really has more transactions, prepared transactions or exclusive locks than it can hold
(`stalled_promotion_replaces_a_primary_that_uses_its_higher_capacity`, which is expected to fail). Only an
`open_writer` that fails if another exclusive session has opened since the check would prevent that. Abandoning the call when another primary registers
is no fix: the request may already have fenced that primary, so two overlapping takeovers could leave none even with equal settings.
