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
