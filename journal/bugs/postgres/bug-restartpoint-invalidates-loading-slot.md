# A restartpoint during a promotion invalidated a slot

**Found by** a model reviewing the promotion.

**Symptom.** The restartpoint terminated the slot's owner, which is the startup process, after the old primary was fenced.

**Cause.** A restartpoint computes the oldest WAL that slots need, and then invalidates each slot with an older position. A slot that was being loaded had its position but did not count yet,
if the restartpoint had begun before the load.

**Fix.** A lock keeps the load and a restartpoint from overlapping.

**Test.** `restartpoint_during_a_promotion_invalidates_no_slot`.

**Cost.** None: the end of recovery waits for a running restartpoint anyway.
