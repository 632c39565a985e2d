# A drain during a short pause of its zone's other server left the zone

- **Found by:** a model testing the core on real processes.
- **Symptom:** all 16 shards moved to the zone of their other copy, and the healthy source dropped them.
- **Cause:** the choice of a target fell back on a used zone even for a live source, and no later step checked zones.
- **Fix:** a live copy waits for a server in an unused zone until that has failed, and each step checks again. See [the design](../../design/log/placement-steps.md).
- **Test:** `no_step_loses_a_copy_or_a_zone_and_no_move_delays_a_repair`.
- **Cost:** such a drain waits for up to `rereplication_timeout`.
