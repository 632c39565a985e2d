# Keeping headroom

## Problem

[Deadline replay](deadline-replay.md) did the least work that met every deadline. At the normal 40 MB/s that left an hour of log
pending: 26 to 28% of a 500 GB bound, and 85% of a 105 GB one. The 420 GB burst then no longer fitted, and needed 175,000 images a
second where it needs 38,000 from an empty backlog. The absorb workload hid this, because it starts empty.

## Method

`crates/controller/tests/closed_loop/month_end.rs` runs the real controller and limiter against a model of a worker, with the page
counts, rates and skew of the standard runs. For 0.2.0 it gives 615,000 images a second in the full-rate run and 168,000 in the steady
run's burst, where 619,000 and 175,000 were measured. Its CPU costs are assumptions: 4.7 cores for reads, 1.4 for indexing the burst, and
7 us for an image. It has no read latency tail. **Figures are the model's unless stated.**

## Economics

A page that gets `w` records a second, and is replayed `T` seconds after its first one, needs `w / (1 + w T)` images a second. Summed over a
Zipf distribution, that falls only with the logarithm of `T`. So headroom is cheap while the log is slow. The table has that sum
for the normal load, with both copies and 4,000 appended pages a second, under a bound of 500 GB:

| Lag | Images a second, steady run's data | The same, 3 TB | Images in 30 days, 3 TB | Drive writes a day, on 9 TB |
|---|--:|--:|--:|--:|
| 28%, as in 0.2.0 | 60,000 | 52,000 | 1.11 PB | 4.1 |
| 20% | 67,000 | 58,000 | 1.24 PB | 4.6 |
| 10% | 83,000 | 71,000 | 1.50 PB | 5.6 |
| **9%** | 85,000 | 73,000 | 1.54 PB | 5.7 |
| 0.01% | 241,000 | 196,000 | 4.16 PB | 15.4 |

The closed loop gives 318,000 for `idle`. The burst itself is 0.05% of a month, so headroom costs 39% more images, and saves hardware, not writes.

**One goal is missed.** The goals were at most 80,000 images a second in the steady run's burst, and 65,000 before it. The second needs a
lag over 21%, from which 142,000 are needed in the burst. An earlier guess was that replaying cold pages at 10% and hot ones at 29% would meet both.
That needs each page's rate, but the pages that matter get about one record in 35 s. A store knows only how many records are pending.
The same sum, for a second queue that takes the pages with at least `k` of them:

| Lag of the first queue | Second queue | Images a second before the burst | In the burst |
|---|---|--:|--:|
| **9%** | None | 85,000 | 73,000 |
| 21% | None | 66,000 | 142,000 |
| 7% | 29%, `k` = 3 | 79,000 | 70,000 |
| 7% | 29%, `k` = 2 | 72,000 | 88,000 |
| 7% | 50%, `k` = 3 | 75,000 | 75,000 |
| 9% | 50%, `k` = 2 | 63,000 | 119,000 |

None of 24 such settings meets both goals. The best saves 12% and leaves the lag at half of the bound, so it was not built.

## The law

| State | Pace | Reason |
|---|---|---|
| Usual load | `N / T` for `N` pending pages. `T` is the time for 9% of the bound, and at least `max_record_age / 8`. | By Little's law the lag settles at `T`, in a first-order loop. The floor keeps a small bound from costing many images. |
| A burst: the log is 1% of the bound ahead of twice its usual rate | The earlier pages that would fall due if the burst filled 85% of the bound, spread over that burst | Its length is unknown, but the bound says what it was sized for. |
| Replay keeps up with a long burst, on a core over 65% busy | `N / T`, for a lag that leaves room for 3 s at two thirds of the speed, and is at least 55% | Slack in time, bought only where a slowdown would need it. |

The first two fill a core to at most 90%, and all three stop when 0.5% of reads are late for a busy disk. The pace that regains headroom
after a burst now has those limits too. Deadlines are unchanged.

## Each part by itself

| Change | Steady run: images a second in the burst (highest second) |
|---|--:|
| 0.2.0 | 168,000 (288,000, a full core) |
| A lag of 9%, and the even pace for earlier pages | 91,000 (272,000) |
| And the burst's own pages wait until it alone nears the bound | **74,000** (83,000) |

The fewest cores without pushback, by bisection. 6.07 is the lowest tried, and less than reads and indexing need.

| Case | 0.2.0 | Now | `idle` | `age:0.5` | `age:0.85` |
|---|--:|--:|--:|--:|--:|
| Steady run | 6.98 | 6.20 | 6.07 | 7.70 | 9.35 |
| The same with 105 GB | 10.20 | 10.09 | 9.98 | 10.09 | 10.09 |
| Full-rate run | 10.31 | 10.31 | 10.31 | 10.31 | 11.12 |
| The same, 3 s at two thirds of the speed | 15.39 | 14.74 | 13.96 | 14.74 | 15.23 |
| The same for 1 s | | 12.26 | 11.37 | 11.87 | 14.74 |
| Skew 0.8 | 7.45 | 6.40 | 6.07 | 8.77 | 11.74 |
| Skew 1.2 | 6.54 | 6.13 | 6.07 | 6.76 | 7.29 |
| 80 MB/s, then 250 MB/s for 27 minutes | 6.83 | 6.27 | 6.07 | 6.54 | 8.04 |
| 250 GB, and 500 MB/s for 7 minutes | 10.09 | 6.54 | 6.07 | 8.96 | 12.40 |
| **A burst of 140% of the bound** | 8.58 | **9.77** | 7.53 | 8.04 | 9.35 |

The rows without a slowdown were run before the last two changes to slack, under "Wrong guesses". The constants were not tuned to the last five rows.

- **The price is the last row.** A burst that overruns a bound of its own size meets the densest pages late. Hedging against that costs
  what the absorbed burst saves. Raising `max-apply-lag` in mid-burst still helps.
- **Slack buys little under a bound of 1.5 s:** 4% of the cores, for 15% more images whenever it is active. Even `idle` buys only 10%.
  No law absorbs that slowdown on a core that is over 75% busy. At full scale the steady lag already leaves 15 s, and slack stays off.

## Real processes

Two one-core servers in memory on a busy 32-core VM, alternating. Steal was 0.4 to 1.8%, so latencies are void. No page was wrong.
`month-end-steady.toml --scale 0.04 --time-scale 0.01`, three runs each, without pushback:

| | Images in `normal` | Its peak lag | Images in the burst |
|---|--:|--:|--:|
| 0.2.0 | 47,400-47,600 | 26% | 100,400-101,600 |
| Now | 136,800 | 9% | 43,200-44,000 |

So small a database combines fewer records: 0.2.0's count is 1.2 times its full-rate one, in proportion.

One run each, with four times as many runnable threads as cores, so that only the counts mean anything:

| Workload, at `--scale 0.04` | 0.2.0 | Now |
|---|---|---|
| `three-bursts.toml --time-scale 0.004`: images in each burst | 12,300; 44,000; 44,700 | 6,400; 19,600; 15,200 |
| Between them | 112,700; 103,100 | 175,700; 173,600 |
| Pushback | None | 1.0 s, with a read p99 of up to 243 ms. Not traced. |
| `month-end.toml --time-scale 0.015`: images in the burst, and pushback | 422,700; 6.2 s | 448,300; none |

Those runs of the new law had it before the last two changes to slack. With them, on a quieter machine, `three-bursts.toml` had no
pushback, and 6,100, 15,900 and 14,800 images in its bursts. `pulse.toml --scale 0.02 --time-scale 0.04` had no pushback with either
build, in one void run each. Slack lowered its peak lag from 90 to 71%, for 7% more images. The read p99 of its two phases was 4.5 and 2.3 ms,
against 3.4 and 2.6.

## Two bugs of the limits

**Writers held near zero without lag.** The limit on replay capacity takes the measured image rate for the capacity. With nothing pending
and only urgent images, that rate follows the write rate, so any estimate confirms itself. An idle worker counted as saturated, and
seeded a 30 s filter with a rate of 0. In the model, writers kept 0.2% of their rate. The limit now ends once the backlog has halved,
and a rate of 0 seeds nothing. Whether the two sightings on real processes had this cause is unknown.

**Replay stayed above a small disk quota.** Its limit started halfway between the achieved rate and the pace, with a floor of 70%. In a heavy
overload the floor was above the quota, and the limit gave up. At quotas of 700 and 1,200 images a second, 2.0 and 1.7% of reads were late.
Starting from 90% of the achieved rate, they are 0.4 and 0.5%. Each probe past the quota still makes about one second slow.
This may be why a long overload on a real disk made reads slow, but no run on a disk has confirmed it.

## Wrong guesses

- That slack should also stop at a 90% busy core. The idle tenth then used it up during the slowdown.
- That the lag grows by the log that replay misses. It grows about 1.5 times as fast, since a longer lag adds few pages. With that factor
  and a filter, the slowdown still needed 15.31 cores, until the threshold went from 67 to 65%.
- That the limit on replay capacity would still start in an overload. With slack there was no first peak, so the coarser limit on the lag
  acted alone: a variation of 0.18 with lost reports. It now also starts once writers wait and pages are due.
