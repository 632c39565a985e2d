# Why the published figures moved

## Problem

The manual has one series of runs on today's code. Several of its figures are worse than those of 335ba5a on other VMs, so we had to
ask whether the code had become slower. The new pushback by receive lag was the suspect.

| Figure | Earlier code, other VMs | Today |
|---|---|---|
| Full rate, 18 s bursts, MB/s | 338, 350, 350. The commit tagged `baseline` saved 271, 244, 242, alternating with those. | 318, 286, 349 |
| The same with TLS | 257, at a p99 of 79 ms | 198, at 582 ms |
| 16 cores without pushback | Scale 0.8, with 2 slow seconds | Scale 0.75, with 8. Scale 0.8 was not tried. |
| 4 cores at scale 0.22 | Held | 0.8 s of pushback |
| Scale 0.1 on a disk | Held once, at 76% of that disk's random reads. Other VMs saved 24-30 of 35 MB/s. | 26 MB/s |
| Pipelined cached reads | 216,000-244,000 | 191,000-203,000 |
| PostgreSQL replay without full-page writes, against stock | 254 against 55 MB/s | 234 against 48 |

## Evidence

Only the first row was alternated on one VM. There 335ba5a saved 340, 298 and 322 MB/s at a read p99 of 8.5, 42 and 9.3 ms, so the
two cannot be told apart. The VM's CPUs waited 151 s for their host during those six runs. The other rows compare different VMs, so a
regression is not excluded. We publish the new series whole, instead of the better figure of each row.

## A mistake in the comparison with Neon

Ingest with the log node's CPU had been 2.8 to 3.4 times Neon's. That count began before the 12 s pause, in which our log replica
idled while Neon's safekeeper was stopped, and it left out `postgres stream`. It now begins when the pause ends, and includes the stream.
