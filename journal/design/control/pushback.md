# Pushback

**Problem.** Writers must slow down smoothly and fairly to the slowest in-sync worker's rate, and
never pass the lag bound. The same defaults must serve a bound of five minutes of log and one of
1.5 s.

Figures are from overload.toml with the reference run's options and `--no-archive`, on 8-core VMs
whose speeds differ by up to 60%. Each variant ran on two of them.

## Choices

- **Delay, not refusal.** A refused append makes a pipelining writer send up to 63 later appends
  again. A start-time fair queue in the leader delays them instead, and refuses only after 400 ms
  without progress.
- **No fixed time constant.** `rate = headroom / 1 s` would throttle a 350 MB/s burst under a
  525 MB bound at a third of that bound. The rate is instead the recent write rate times a
  hyperbola of the free fraction, and the estimate ages with log bytes. Because the hyperbola is
  infinite where throttling starts, a low estimate costs smoothness but never throughput.
- **One limit for each resource.** A single position limit loses the information that the rate law
  needs: a resource with a small window can have the lowest limit while it is entirely free.

## The dip after pushback starts

When the lag first reaches the throttled range, every oldest record is on a different page and each
page has its whole backlog. The applied position then advances at about 60% of its steady rate, so
writers fell from 7 to 2.5 MB/s and took 25 s to recover to 4.2. This dip is most of
`saved_rate_cv`.

The guess was that oldest-first replay should get a reserved share ahead of urgent replay, so that
this first pass happens earlier, and that the whole urgent queue should limit writers.

| Variant | Read p99, ms | `saved_rate_cv` |
|---|---|---|
| Urgent first; the first 128 urgent chains limit writers | 1.1, 2.8 | 0.15, 0.22 |
| Up to half of the quanta reserved for oldest-first replay | 99, 95 | 0.53, 0.59 |
| A sampled estimate of the whole urgent queue limits writers | 1.1, 5.1 | 0.14, 0.63 |
| Both | 5.2, 5.4 | 0.58, 0.56 |

The first row was measured with that limit off, which it almost is on this workload. The reserve
moves the debt onto hot chains, where readers pay for it. The queue limit oscillates whenever it is
the binding one. Both were removed before they were committed.

## The root cause of the dip

With records of 28 or 40 us, writers fell to 0.8 and 0.2 MB/s, from steady rates of 3.7 and 2.6. At
40 us the worst window was 823 ms. These are two faults.

**Readers.** The urgent queue was first in, first out. Once it fell behind, every page waited equally
long, so the most written pages collected the longest chains. It now takes the longest chain first,
and the hot page limit counts every chain above twice the chain limit. That limit had oscillated
because its time constant was 31 ms, about the report delay. It is now 175 ms. On a single hot page
this changes nothing (`saved_rate_cv` 0.07 against 0.08).

**Writers.** Lag measures positions, not work. When it first reaches 87%, far more redo is pending
than in the steady state at that lag, and the remaining 13% cannot cover the difference. No rate law
in that range can help: with half the gain, the lag rose to 99% and writers still fell to 0.8 MB/s.

| Option | Verdict |
|---|---|
| Throttle from half of the bound, by the applied rate | Not built. The applied rate is also low at the start of a burst that replay can sustain, so rated load would get pushback. |
| **Hold the pending redo time constant, once redo alone needs the whole core** | Chosen. More lag cannot reduce redo, so the overload is certain. |

| Variant | Machine | Lowest / steady MB/s | `saved_rate_cv` | Worst window, ms |
|---|---|---|--:|--:|
| 28 us, first version | 8 cores | 0.8 / 3.7 | 0.22 | 36 |
| 28 us, longest first | the same | 0.9 / 3.6 | 0.17 | 4.9 |
| 28 us, longest first, half the gain | the same | 0.8 / 3.3 | 0.22 | 8.4 |
| 28 us, with the limit on pending redo | idle, data in memory | 3.9 / 4.2 | 0.02 | 1.7 |
| 40 us, first version | 8 cores | 0.2 / 2.6 | 0.49 | 823 |
| 40 us, longest first | 8 cores | 0.9 / 3.0 | 0.31 | 2.6 |
| 40 us, with the limit on pending redo (kept) | idle, data in memory | 2.6 / 3.1 | 0.14 | 3.9 |
| The same, counting chains from 4 times the limit | the same | 2.3 / 3.1 | 0.17 | 31 |

At 40 us the rest of the variation comes from the first 10 s, in which the hot page limit still
allows 1.5 times the steady rate. The cost is that pushback starts at about 65% of the bound instead
of 87%. In alternating runs of overload.toml with data in memory, `feedback` saved 5.20 and
5.32 MB/s, `idle` 5.34 and `age` 5.37. An overload of the disk still has only the lag limit.

## The rate law by itself

With only the hard limit, `saved_rate_cv` was 1.41 against 0.11 on the same VM. That run saved 5%
more, partly because it ends with a full bound.

## Other results

- After 250 ms of silence a copy left the in-sync set and needed 19% headroom to rejoin, but
  pushback leaves the slowest copy only 12.5%. Its first report after a silence now needs 3%.
- One page written at 1.6 times what a core replays (60 us records, half of 7 MB/s): writers settled
  at 2.8 MB/s with a `saved_rate_cv` of 0.12, the lag stayed at 30% of the bound, and p99 of the
  other reads was 1.5 ms. A limit of 100 ms of urgent replay instead of 500 ms doubled the variation.
- A first version shed a fraction of reads when they left replay under 10% of the core. The worker
  loop already guarantees replay a quantum after every 300 us of reads and refuses reads that queue
  for 100 ms, so that second loop on the same variable was removed.
