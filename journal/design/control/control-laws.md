# The control laws

The laws of replay and pushback in `crates/controller`, and why they are stable. [The replay controller](replay-controller.md),
[deadline replay](deadline-replay.md) and [pushback](pushback.md) have the experiments that chose them.

## Order of work

A worker indexes the log first, then serves reads, then does background work in quanta of 100 us.

| Replay | Takes | Limit |
|---|---|---|
| Awaited | A chain over 500 us that a read needs. All its readers share one replay. | None. It has the priority of reads. |
| Urgent | A chain over 250 us, the longest first. It leaves an image after each such length, so a read at any retained position replays at most about twice that. | The time that reads leave. |
| Oldest first | The page with the oldest pending record. It advances the applied position. | The replay budget. |

When the core is full, background work still gets a quantum after every 300 us of reads, so reads
cannot stop writers. Reads beyond the worker's capacity get a retryable refusal.

## The replay budget

A later replay combines more records in each image, so the `feedback` policy replays at the slowest
even pace that meets every page's deadline. A page is **due** when its oldest record is 90% of the
bound `L` behind, or half of `max_record_age` old. Due pages need no budget. Every 10 ms, with `N`
pending pages up to each of 32 sampled positions:

```
pace = margin * max over the positions of (N / time until that position is due)
```

The margin falls from 1.06 to 1 as the lag rises from 70 to 85%. In a long burst the lag settles at
about 86% of the bound. The rest is slack for a failure. [Keeping headroom](headroom.md) adds the paces that no deadline requires:
between bursts, at the start of one, and on a busy core.

| Input | Effect |
|---|---|
| Ingest rate | Turns the distance to the bound into time. It is smoothed over `L / 12`, so shorter pulses do not reach the pace. After a burst, replay continues for 35% of the fall in the rate, which regains headroom. |
| Backlog | Records younger than a quarter of `max_record_age` get no pace until the predicted peak lag is 84 to 88%, so a burst that fits is absorbed. That start is up to 40 points earlier if the log of that time is two to four bounds. They get the full pace once the backlog outgrows memory, or takes 30% of it and grows fast enough to fill it 1.3 times before the bound, or redo alone needs over 90% of the core. Pinned memory above 50% adds pace. |
| Reads that waited | While the worker itself slows writers and 0.8% of reads wait over 4 ms for a disk that replay keeps busy, replay gives up as much as 30% of its rate. That keeps it below a device's quota. If it does not help within 3 s, it ends for 30 s. Records are spilled only while replay writes 1.25 images for each disk read of a client or the core is 70% busy, and are otherwise evicted by replay. If reads of spilled records still fill the disk, replay has no budget until they are fast again. |

The CPU budget is twice the pace times the measured cost of a page. Background requests may queue
for 0.5 ms at the device, and for up to 1.5 ms when the lag passes 90% or the write buffers fill. They keep
an eighth of a device that reads fill. Spare
image slots, which make writes longer, rise from 2% to 100% as those requests keep the device 2 to 10% busy.

## Pushback

Every 20 ms, each worker reports the log end at which it would exhaust each resource:

| Resource in `status` | Exhausted when |
|---|---|
| apply lag | saved - applied reaches `max_apply_lag` |
| memory | pinned memory, or records that eviction cannot remove in time, fill the worker's share of `memory_limit` |
| disk space | the disk is full |
| hot page replay | chains over 500 us hold 800 ms of replay. Throttling starts at 100 ms. |
| replay capacity | writers are 500 ms ahead of the rate that replay sustains. In JSON it is `replay_cpu`. |
| receive lag | the most current serving copy of some shard needs 750 ms for the saved log that it lacks. Throttling starts at 250 ms, so reads of the newest position wait but do not fail. The leader derives this limit from the reports. |

The leader admits no ordinary append past the lowest limit. It also limits the rate in the last 10% of
the lag bound, and the last 25% of any other resource. With `h` the free fraction of that zone, all
writers together get `recent write rate * h / (1 - h)`. The lowest applied position is replicated, so
an election adds no headroom.

Above 40 workers the interval grows, to at most 500 ms. Workers that limit writers keep reporting more
often, and a limit other than apply lag counts only once a report has it in that last zone. For memory,
that holds in a cluster of any size.

A batch of up to 256 KiB that has a truncation passes the limits on memory and disk space, at up to
64 KiB/s. Batches with page records, including its writer's earlier ones, pass with it up to 256 KiB
in each shortage. The space is free once the truncation has left `history`.

The limit on replay capacity admits the highest rate at which no page passes 93% of the bound. It
starts when replay cannot keep its pace and the burst cannot be absorbed: the backlog will outgrow
memory, redo needs the whole core, or the predicted peak lag is 95% (90% while writers wait). It ends once the backlog has halved. Writers are then slowed early
and evenly, instead of being stopped at the bound. The rate is smoothed over 30% of the time until
that lag, from 1 to 30 s, so a disk whose speed varies moves the lag first.

That limit also starts, under every policy, once a heavy log and reads have filled a core and kept mean read
latency above 2 ms for about 160 ms. Writers then get what reads leave of the core, and at least about 6% of it.

A page that is written faster than one core replays it keeps 100 to 800 ms of pending redo, and a read of
its newest position waits for that.

Appends above the rate wait in a fair queue, which gives backlogged writers equal bytes whatever
their batch sizes. A writer that makes no progress for 400 ms gets the retryable `pushback` error,
which names the server and the resource. A batch larger than the whole bound is admitted once
nothing else is pending.

Only in-sync workers count. A worker that is recovering, or silent for 250 ms and four report
intervals, leaves that set unless it holds a shard's last in-sync copy. It then indexes no more than
the bound past its own applied position, and rejoins once it has headroom: 7.5% of the bound and 19% of each other resource, or 2.5% of the bound
after a silence or if it was throttling writers when it left. Until then its shards have only one current copy.

A worker that starts to throttle writers also leaves if each of its shards has an in-sync copy that is
current, is not throttling, and has a clearly better disk:

| Problem in `status` | Its disk | The other disk |
|---|---|---|
| `slow_copy` | Mean latency of at least 10 ms for 0.5 s | At least 8 times faster |
| `full_copy` | 98% full | At most 95% full |

It rejoins once it has received the log and has headroom. If the other disks become as slow without it,
the overload is general: it rejoins early and stays for a minute. A slow CPU is not detected.
`status` also names a server whose disk or link is much slower than the cluster's median (`slow_server`).

## Stability

Let `L` be the bound, `r` the ingest rate and `c` the replay capacity.

**Replay.** With evenly distributed pages, the lag fraction follows `dx/dt = (r / L) (1 - x / 0.85)`. There
is one equilibrium, no integrator and no overshoot. An error in the rate or the cost cannot move the
lag past 90%.

**Pushback.** With a zone of `Z` bytes, the rate law has the time constant `T = Z / (4 c)` near its
equilibrium, and the recent write rate is smoothed over `4 T`.
That gives `s^2 + s / T + 1 / (4 T^2) = 0`, a double real root, so the loop is critically damped for
every bound and rate. The leader measures `h` from its own log end, so report delay is not inside
the loop. A late or lost report only understates `h`, and cannot break the bound. The limits on
replay capacity and hot pages have `T` = 125 and 175 ms,
which is several report intervals.

`cargo test -p surgepage-controller` runs both loops in simulated time against a step, pulses,
noise, late and lost reports, a capacity that halves, absorbed bursts and overloads.

## Baselines

`policy` in `cluster.toml`, or `bench --policy`, replaces the budget. All policies share the quanta
and pushback, except the limit that follows from replay's pace. A baseline's disk budget is always 0.5 ms.

| Policy | Oldest-first replay | Ahead of reads | Chain limit |
|---|---|---|---|
| `feedback` | As above | No | Yes |
| `idle` | Everything, as soon as possible | No | Yes |
| `age[:FRACTION]` | Pages whose oldest record is that fraction of the bound behind, by default 0.5 | No | Yes |
| `lazy` | Pages whose oldest record is 75% of the bound behind | No | No |
| `eager` | Everything, as soon as possible | Yes | Yes |
| `fixed:SHARE` | Everything, in that share of the core | Yes | Yes |
| `weighted` | Everything, in a share of 0.1 ingest / peak + 0.5 lag / bound - 0.1 waiting reads / 10%, from raw 200 ms samples | Yes | Yes |
