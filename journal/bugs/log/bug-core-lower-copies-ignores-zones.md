# Lowering `copies` dropped a shard's only copy in a zone

- **Found by:** a model testing the core on real processes.
- **Symptom:** from 3 to 2 copies in two zones, 11 of 32 shards ended in one zone until a repair.
- **Cause:** the copy on the most loaded worker was dropped.
- **Fix:** a copy is dropped only if no other choice keeps more zones. See [the design](../../design/log/placement-steps.md).
- **Test:** `no_step_loses_a_copy_or_a_zone_and_no_move_delays_a_repair`.
- **Cost:** none.
