# The saturation guard starved writers when reads filled the cores

- **Found by:** a model, in the steady run on eight Zen 3 cores
- **Symptom:** Pushback began at the normal 40 MB/s, and held writers at 5 MB/s through the burst. Reads stayed slow. Elsewhere, pushback outlasted a disturbance by 40 s.
- **Cause:** The guard exempts a light log by its nominal cost. Its threshold was meant for the redo time alone, but the cost also has 600 ns
  for each record and 4 ns for each byte. So only a log under 0.4% of a core was exempt. The limit also grew by just 6% a second on a core that replay filled.
- **Fix:** The admitted rate is at least that of a log that takes about 6% of the core. Replay counts as spare time while reads do not queue.
- **Test:** `read_flood_leaves_a_heavy_log_the_rate_of_a_light_one`. The model's nominal cost was 32 times too low, and is corrected. Its light log is now 6% of a core instead of 10%.
- **Cost:** In one pair of steady runs at `--scale 0.42 --time-scale 0.005` on four Zen 3 cores (0.03% steal), 74% of the burst was saved before and all of it after.
  Read p99 rose from 7.9 to 8.9 ms. The second build also had the [experiments on full cores](../../design/client/read-balancing.md).
