# Why the hedge delay stays at 1.5 ms or more

## Problem

In one experiment at a fifth of the rated load, a hedge after a fixed 0.5 ms cut the reads over 4 ms from 88 to 8 for each
50 ms stall of the log leader. It changed three things at once: the minimum delay, the delay's adaptation, and the veto on
hedging to a copy that has recently been as slow. Its cost at a high load and in an overload was unknown.

## Method

The machine was too busy to time real processes, so a throwaway model stepped the shipped `Round` and `HedgePolicy` in
virtual time: 24 clients, Poisson reads, 8 workers with one queue each, and timers with tokio's grain of 1 ms. A read takes
25 us, and one in 40 takes 1 ms more. With stalls, one worker stops for 50 ms every 250 ms. The model has no log, cache,
refusals or overload window, so **it does not cover the leader's stall.**

## Results

Ranges of three seeds. Each row includes those above it. "Extra" is the requests beyond one for each read.

| Variant | Load 0.2, stalls: p99, extra | Load 0.5, stalls: p99, extra | Load 0.8: over 4 ms, extra | Load 1.5: extra |
|---|---|---|---|---|
| Unchanged | 1.4-1.5 ms, 0.6% | 2.4 ms, 1.6-1.7% | 4.8-5.6%, 2.1-2.2% | 1.4% |
| A minimum of 0.5 ms | 1.3 ms, 1.0-1.1% | 2.4 ms, 1.7-1.8% | 4.3-6.6%, 2.1-2.3% | 0.9-2.1% |
| No veto | 1.2-1.3 ms, 1.0-1.1% | 2.3-2.4 ms, 1.7-1.9% | 4.8-7.5%, 2.5-2.6% | 5.1-5.3% |
| Fixed at 0.5 ms | 1.1 ms, 4.7-4.9% | 2.1-2.2 ms, 12% | 7.4-8.4%, 12% | 10-11% |

With stalls, at most 0.08% of reads took over 4 ms in any variant.

## Decision

The fixed delay adds 12% of requests where the servers' CPU is the limit, and makes the tail worse there. It passes the
budget of 5% because a hedge that wins is refunded. Without the veto, an overload gets 5% more requests. The lower minimum
alone is harmless, but gains only where p99 is already far below 4 ms, so nothing changed. It is the variant to try on real
processes at the full rate. The cap on a worker's latency samples is twice the delay, and should then stay at 3 ms.

## The lower minimum on real processes

Four one-core servers, 60,000 reads and 30 MB of log a second, TLS, on an otherwise idle Zen 5 VM. Each second, the leader or a server stopped for 50 ms. Two alternating runs of 8 s:

| Minimum | p99, ms | p99.9, ms | Pages served for each read |
|---|---|---|---|
| 1.5 ms | 0.61, 0.57 | 2.4, 2.3 | 1.006, 1.002 |
| 0.5 ms | 0.57, 0.78 | 1.8, 2.6 | 1.007, 1.009 |

Both hide every stall, so the minimum stays. It was not tried at the full rate or in an overload.

[Stalls at the full rate](stalls.md) has the later trials.
