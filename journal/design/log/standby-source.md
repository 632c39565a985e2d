# A standby log source

## Problem

A commit needs the leader and the faster follower. A reader can therefore know a position that the slower follower, and
the half of the workers that it feeds, do not have yet. On 100 machines, 2% of reads waited for their position, and the
burst's p99 was 14-22 ms above the floor. Workers changed replica only after about 100 ms.

## Options

| Option | Outcome |
|---|---|
| Both copies of a shard follow different replicas, and the client hedges | Not built. A server shares shards with many others, so no assignment of two followers separates every pair. The hedge also starts only at the 98th percentile. |
| Two permanent subscriptions | Not built. It doubles the frames, which are the log's main cost in a large cluster. |
| Acknowledge only when both followers have the entry | Not built. It moves the stall to the writers. |
| Change replica sooner | Not built. A change costs a handshake and a 3 s penalty, and most stalls last 5-50 ms. |
| An idle connection to a second replica, with a subscription only while a read waits | Chosen. |

The standby is the other follower rather than the leader: it splits each batch anyway, and with three replicas it must
hold whatever the first lacks. A subscription starts after a read has waited 1 ms, but only for a position that the
primary has not named as saved. Otherwise the stream or the worker is what is slow, and a second stream would add load.
Reads past the end of the log would start subscriptions for nothing, so each useless one raises the delay by a quarter.

Each subscription is checked against the lineage only at its start. After a forced recovery, two sources could be in
different epochs and take turns. So the standby's frames count only while its lineage equals the primary's.

## Results

On six cores, in memory, with one copy so that no client hedge helps. One follower is paused ten times for 40 ms in a 7 s burst:

```sh
surgepage bench workloads/month-end.toml --scale 0.01 --time-scale 0.006 --data-scale 0.0001 --no-archive --copies 1 \
    --faults faults/follower-stalls.toml
```

| Three alternating runs | Read p99, ms | Read p99.9, ms | Log replica cores |
|---|---|---|---|
| One source (479aa6c) | 13.9, 13.2, 14.2 | 35.6, 35.6, 35.6 | 0.65, 0.63, 0.83 |
| With a standby | 0.65, 0.86, 0.62 | 4.3, 2.6, 2.4 | 0.68, 0.81, 0.67 |

On 100 machines, without injected faults. Each row has the three bursts of one run, on the same machines:

| Page servers | p99 above the preceding floor, ms | Reads that waited over 1 ms for their position | p99 inside the servers, ms |
|---|---|---|---|
| One source | 22.6, 3.3, 4.3 | 8.9%, 1.8%, 3.2% | 22.3, 3.4, 6.6 |
| With a standby, which delivered 1% of the log | 3.5, 3.3, 2.0 | 0.9%, 0.8%, 0.5% | 3.5, 3.1, 3.2 |

Every join and leave rebuilds a fan-out's routes, so that became a counting sort without an allocation for each shard.
It was not measured by itself.

Unexplained: in the last 100-machine fault run, the p99 of consecutive seconds alternated between about 9 and 18 ms. Something
with a period of 2 s, in the machines or in our code, sets that tail. See `../../measurements/rehearsal.md`.

## Hedges that caused each other

At the full rate, most slow reads waited for their position. A throwaway trace timed every commit on the leader, the followers and the
workers. Indexing took 0.1 ms, and followers knew of a commit within 1.4 ms (p99). But they sent it only 6-8 ms later.

One follower is late by a few milliseconds, and its eight workers subscribe at the other. That one splits their gap, and then twice the
records, so its own workers hedge in turn. With 15 subscribers each, both took 7-9 ms for 2 MiB, which is slower than the log.

The variants took turns every second within one burst. Times are from the leader's commit to the end of indexing, in ms:

| Variant | Hedges a second | p97 | p99 | p99.9 |
|---|--:|--:|--:|--:|
| As before | 99 | 3.6 | 8.1 | 15.8 |
| A join waits for an idle fan-out, splits only its gap, and is skipped if cancelled | 85 | 2.6 | 5.0 | 12.8 |
| And a hedge ends once the primary overtakes it | 59 | 2.0 | 3.9 | 10.6 |
| And a delay of 2 ms | 30 | 1.8 | 3.1 | 7.6 |
| No hedges | 0 | 1.6 | 3.2 | 8.7 |

Joins do not wait in the final code, since a fan-out that is never idle would starve them. The fixed 2 ms became a delay that doubles with
each hedge, so that an isolated stall is still hedged after 1 ms.

In another burst, a follower was stopped for 6 ms four times a second. Frames of 60 KiB instead of 256 took p99 from 4.1 to 3.2 ms, and from
9.0 to 5.7 ms in the burst's noisier half.

Wrong guesses: that background work delayed indexing, and that new subscribers' buffers took page faults. The replicas had almost none.
