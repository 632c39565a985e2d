# Sizing

**Model, not a trial run.** A scaled-down run would be more exact for the machine at hand, but takes
minutes and says nothing about which resource limits at full scale. `plan` sums over the Zipf
distribution in groups of ranks, and prices each operation with the probe.

**Calibration.** The bare steps alone predicted `--scale` 0.094 to 0.131 for month-end.toml on tmpfs
on three 8-core VMs. Pushback began between 0.04 and 0.06 on all three, so CPU costs are doubled.
The check in docs/sizing.md is from another machine and a later build.

**Disks, before that calibration:**

| VM | Probed random reads a second | Predicted | Largest scale without pushback | Smallest with |
|---|--:|--:|--:|--:|
| A | 87,000 | 0.053 | 0.05 | not reached |
| B | | 0.056 | 0.032 | 0.04 |
| C | 35,000 | 0.023 | 0.025 | 0.032 |

On a fourth VM, after the calibration, 0.029 was predicted and 0.0415 still held. A shared disk's
speed changes by more than 30% between the probe and the run.
