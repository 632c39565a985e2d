# Balancing reads by replay pressure

## Problem

The full-rate run used 15.3-15.7 of 16 cores, so I took every worker for saturated and tuned the store. That was
wrong: a worker with spare time polls, and holds its lag at half of the bound, which costs more images. The status of
each worker, in mid-burst, showed the real state:

| | One worker | The other 15 |
|---|---|---|
| Lag, as a share of the bound | 87% | 48-54% |
| Busy | 100% | 68-83% |

Pushback follows the slowest worker. Virtual CPUs differ by up to 1.4 times, and the most written page alone adds
about 30% to the records of the two workers that hold it.

## Options

| Option | Verdict |
|---|---|
| Move shards away from the slow worker | Takes minutes, and the copying loads the same worker. |
| Let clients compare latencies | Reads go before replay, so a worker whose replay is behind answers as fast as any. |
| Let clients poll each worker | An estimated 1.3% of a worker at five polls a second, with a delay close to the loop's time constant. |
| Let clients poll the log leader | The reply grows with the cluster, and stops with the leader. |
| **A worker reports changes with its page replies** | Chosen. No extra system call, and an older client or server ignores it. |

Both copies must replay everything, but either can serve a read, and reads are about 40% of a worker. The share that
moves is the difference of the two pressures. Lag integrates the CPU shortfall, so this is a first-order loop. It is
chosen by stripe, because random choice would put every hot page in both caches.

## The shard map defeated it

With the first version, the lagging workers all had the same index on their servers, on three different VMs. The
planner broke ties between a server's workers by index, so worker 3 shared shards only with other workers 3, and a hot
page loaded half of that group. Ties are now broken by a hash. That exposed a second fault, which a test caught: after
a zone's return, the planner always moved a shard's first copy, and left workers 17 copies apart.

## Results

The burst of the full-rate run, shortened to 18 s, on Zen 3 VMs. Each pair is from one VM, one run each.

| Comparison | Saved, MB/s | Lag of the 16 workers, % of the bound |
|---|---|---|
| Without and with balancing | 222; 293 and 328 | 43-90; 51-88 and 65-91 |
| The same on later code | 292; 330 and 344 | 38-87; 49-88 and 41-84 |
| With the hashed map, on a third VM | 329, 336 | 78-88, 72-84 |

The runs without balancing also met somewhat more contention on the host. The hashed map made the lags equal. Its
gain in throughput was not isolated, because the VMs differ by more.

## A core that slows down

At the full rate the workers were 78% busy on average, and still had up to 28 s of pushback in a burst. A trace of each worker showed
that one virtual CPU after another slows down for seconds: an image then takes 9-12 us instead of 5. Such a worker kept two thirds of
its reads, since a full core added only 40, from 90% busy and through a 0.5 s filter. Its lag reached 90% within 0.3 s, which started
the limit on replay capacity, and the writers' backlog then kept that limit going.

The two laws took turns every 2 s of one burst on Zen 5:

| Pressure of the core | Samples over 97% busy | Highest lag, p90 and p99 | Starts of the limit |
|---|--:|---|--:|
| 0-40 from 90% busy, 0.5 s filter | 7.0% | 88.5%, 90.2% | 3 |
| 0-100 from 75% busy, 0.2 s filter | 3.5% | 85.7%, 89.0% | 1 |

The limit on replay capacity now also waits for 0.5 s of saturation. That was not measured by itself.

## Slack hid the slow core

[Slack](../control/headroom.md) spends spare time on replay. In its first full-rate run the 16 cores were 95% busy on average, so their pressures differed little,
and one worker caused 7 s of pushback. Pressure now leaves out the replay that the steady lag would avoid: 13% of it at a lag of 55%, by the
cube root that fits the rated skew. A full core with slack then reports 20 to 30 less than one without. This follows from the law, and no pair of runs isolates it.

## Full cores with slack took too few reads

The limit on writers holds the last worker at a lag of about 86%, below the 88% at which lag adds pressure. So that worker kept three quarters of its reads
while the others idled at a lag of 55%. A full core now adds up to 60 more between those two lags.

The burst of `month-end.toml --scale 0.5 --time-scale 0.0125 --data-scale 0.00125 --max-apply-lag 210GB --tls` on eight Zen 3 cores, in the order of the runs.
All but two are void, and steal decides more than the variant does.

| Variant | Steal | Saved | Pushback, s | Workers' median lags, % | Read p99, ms | Reads a second that waited 1 ms for a core |
|---|--:|--:|--:|---|--:|--:|
| Before | 3.0% | 99% | 6.8 | 57-87 | 5.8 | 7,700 |
| **More pressure** | 2.3% | All | 6.8 | 73-88 | 4.4 | 5,000 |
| Before | 8.2% | 92% | 7.0 | 61-88 | 6.7 | 12,400 |
| **More pressure** | 3.1% | All | 5.1 | 71-81 | 5.4 | 6,100 |
| And replay yields to 200 us of reads | 1.2% | All | 3.7 | 58-63 | 3.2 | 1,500 |
| The same for 400 us | 0.49% | All | 0 | 55-64 | 2.4 | 1,200 |
| More pressure, and a guard from 1 ms | 0.11% | All | 0 | 55-59 | 2.5 | 1,000 |
| And replay yields to 200 us | 2.1% | All | 5.3 | 64-78 | 4.1 | 2,600 |

We kept the pressure, since it narrows the lags. Its gain in throughput is not resolved. Two changes were not kept:

- **Replay that yields to a backlog of reads**, for 2 ms instead of 0.6. At the full rate its share fell only from 24 to 22%, and the tail was no shorter in two pairs.
- **A saturation guard from a mean latency of 1 ms** instead of 2. It showed no gain.

Not tried on whole runs: a background quantum of 500 us on a full core. On one saturated worker it gave about 5% more replay, and raised read p99 from 1.3 to 2.3 ms.
