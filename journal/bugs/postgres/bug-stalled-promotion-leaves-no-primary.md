# A stalled promotion fences a newer primary and exits

**Found by** a model testing compute nodes.

**Symptom.** A partition held a promotion's fence while another primary started with a higher `max_connections`. The read node then fenced that primary, and
exited because it cannot replay that setting. No commit was lost, and the next `postgres start` succeeds.

**Cause.** The promotion checks the settings before its fence, and `open_writer` has no condition.

**Fix.** A promotion's fence names the session that preceded its check, and [the log's end](../../design/postgres/automatic-failover.md#a-promotion-and-the-settings-of-its-predecessor) if that session
may not have logged its settings. A refused fence repeats the checks. Abandoning the call when another primary registers was no fix: the request may already have fenced that primary.

**Tests.** `stalled_promotion_spares_a_later_primary_with_higher_capacity` and `stalled_promotion_spares_a_primary_that_logs_its_higher_capacity_late`. Both require the refusal's message, and two running nodes.

**Cost.** One more request to the leader in each promotion. A promotion over a stream or a primary of 0.2.0 that keeps writing takes 2 s longer.
