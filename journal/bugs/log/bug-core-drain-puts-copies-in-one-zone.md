# A drain of two zones put both copies of a shard in one

- **Found by:** a model testing the core on real processes.
- **Symptom:** after `servers drain 0 1`, 2 of 32 shards were in one zone for the whole second move.
- **Cause:** zones were looked up in the table of eligible targets, so a draining copy had none.
- **Fix:** zones come from the whole map. See [the design](../../design/log/placement-steps.md).
- **Test:** `no_step_loses_a_copy_or_a_zone_and_no_move_delays_a_repair`.
- **Cost:** none.
