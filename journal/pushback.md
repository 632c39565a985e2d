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
| Urgent first; the first 128 urgent chains limit writers (kept) | 1.1, 2.8 | 0.15, 0.22 |
| Up to half of the quanta reserved for oldest-first replay | 99, 95 | 0.53, 0.59 |
| A sampled estimate of the whole urgent queue limits writers | 1.1, 5.1 | 0.14, 0.63 |
| Both | 5.2, 5.4 | 0.58, 0.56 |

The first row was measured with that limit off, which it almost is on this workload. The reserve
moves the debt onto hot chains, where readers pay for it. The queue limit oscillates whenever it is
the binding one. Both were removed before they were committed.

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
