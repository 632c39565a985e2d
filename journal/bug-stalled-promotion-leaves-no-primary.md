# A stalled promotion fences a newer primary and exits

**Found by** a model testing compute nodes.

**Symptom.** A partition held a promotion's fence while another primary started with a higher `max_connections`. The read node then fenced that primary, and
exited because it cannot replay that setting. No commit was lost, and the next `postgres start` succeeds.

**Cause.** The promotion checks the settings before its fence, and `open_writer` has no condition.

**Open.** A fix needs an `open_writer` that fails if another exclusive session has opened since the check. Abandoning the call when another primary registers
is no fix: the request may already have fenced that primary, so two overlapping takeovers could leave none even with equal settings.

**Test.** `metadata::failed_start::stalled_promotion_fences_no_primary_that_it_cannot_replace` is expected to fail.
