# How the client hides a failed copy, and what a read costs it

## Problem

A paused or partitioned page server gives no error, so only a timer finds it. The target is a worst
one-second p99 under 8 ms. In the reference run, each of 48 clients sends about 100 reads a second,
half of them to the failed server. If every client pays one slow read, that is already 1% of a
second's reads. So the first slow read must be enough evidence, and must itself take under 8 ms.

## Options

These were rejected by arithmetic and not built.

| Option | Why not |
|---|---|
| Hedges under a 5% budget alone | Half of all reads need a hedge during an outage. |
| Hedges without a budget | An overloaded cluster gets twice the load. |
| Heartbeats to each worker | Detection in 3 ms takes more heartbeats than there are reads. |
| Failure notices from the log leader | They follow progress reports, and miss a partition between client and server. |

## Design

A copy that loses to a hedge is suspect at once, and its unanswered request becomes the probe. A
server that was only slow for 3 ms is trusted again 3 ms later, so a false alarm costs almost nothing,
and the threshold can be low. Later probes are copies of real reads. A ping would call a server
healthy that is cut off from the log.

The hedge delay tracks the 98th percentile, from 1.5 ms. With a fixed delay, a slow network would
spend the whole budget before any failure. A copy that answers nothing at all is bypassed without
budget, because a pipelining client may have hundreds of reads stuck there.

`docs/benchmarks.md` has the measured result. The parts were not measured apart.

Two later changes came from reading the code for feedback loops, and have no measurement:

- Every client fetched the whole shard map twice a second while a shard had no copy. It now asks for
  the version first.
- The map was parsed on the thread that runs reads. Large replies are now parsed on another thread.

## Retries in an overload

Exponential backoff was not enough. With 140,000 reads a second offered to one core, each read made
eight attempts, and refusing them took CPU from replay, so writers were pushed back. Now a retry costs
a token and a successful retry earns two. The usual budget, a tenth of a token for each success, was
not used: after a restart of a shard's only copy, the waiting reads would time out for lack of tokens.

| Three alternating runs | Refusals for each failed read (one run) | Log saved, of 7 MB/s | Failed reads, of 1.09 million |
|---|---|---|---|
| Backoff up to 250 ms | 8 | 5.5, 5.3, 4.9 | 1.01, 0.98, 0.98 million |
| Retry budget | 1.0 | 6.6, 7.0, 7.0 | 1.02, 0.95, 1.01 million |

The guess that more reads would succeed was wrong: the freed CPU went to replay. With one copy and a
0.7 s crash, no read fails.

## CPU for each read

Pipelined on two connections, a read costs the client 3.6 to 4.2 us, of which the kernel's copy and
the checksum are the largest parts. In `bench`, two client threads were fully busy at 62,500 reads
and 87 MB/s of appends a second, and the same load with TLS overloaded them. That profile was flat:
53% kernel, and no function of the client above 1.5%. Each connection carries a few hundred requests
a second, so nothing batches, and each read is one `send` and one `recv`.

The guess was that cold receive buffers and the hop through the sending task mattered. The step
"32 over 16 clients" of `measure_client` has the same shape, on 128 connections. Alternating runs
differed by 20% on a shared 32-core VM, so the variants ran at the same time, four times, on rotating
cores. Client CPU for each read, in us:

| Variant | Plaintext | TLS |
|---|---|---|
| A receive buffer for each connection | 17.3, 17.6, 18.2, 19.5 | 34.4, 24.3, 32.5, 41.3 |
| Buffers shared by a thread; `send` instead of `writev` for one TLS record | 18.4, 16.4, 17.5, 20.5 | 25.7, 30.1, 24.9, 35.0 |
| Also, a lone request is written by its caller | 22.4, 16.2, 17.8, 20.1 | 25.1, 24.4, 30.1, 28.8 |
| Also, huge pages for the heap | 23.3, 13.0, 19.5, 20.8 | 29.2, 30.7, 30.3, 25.1 |

The guess was wrong for plaintext. Shared buffers stay: they won three of four runs with TLS, and an
idle connection no longer holds 16 KiB (80 KiB with TLS), which counts with 1,000 servers. The direct
write is in the history ("Share receive buffers, and send a lone request directly") and was removed.
A profile later showed its gain, and it is back (`../store/socket-cpu.md`).

What is left is the kernel's cost for each message. One connection for each server instead of each
worker would batch more, but would add a hop between threads in the server. It was not tried.

## Slow copies

Stepped runs held 3,500 reads a second for each of 10 servers at a p99 of 50 ms, but under 2,500 for each of 100. The tail
belongs to the worst machine, and every client read a shard's first copy until it failed. Now a client keeps each worker's
mean latency, and prefers the other copy while the first is slower by 1 ms and an eighth. The margin keeps the two caches
disjoint on a healthy cluster. The other guess was that hedges start too late.

32 one-core servers, variants in turn on the same machines, read p99 in ms:

| Variant | Floor | Burst at 1,000 reads a second | 2,000 | 3,000 | 4,000 |
|---|---|---|---|---|---|
| Neither | 8.1, 7.3 | 11.8, 16.4 | 31, 34 | 50, 54 | 77, 92 |
| Choice by latency (kept) | 8.1, 7.4 | 11.1, 8.3 | 33, 26 | 49, 45 | 64, 61 |
| Hedges at the 95th percentile | 9.4 | 12.0 | 29 | 49 | 86 |
| Both | 7.1, 8.0 | 12.5, 9.0 | 30, 29 | 49, 47 | 69, 65 |
| Both, hedges at the 90th percentile | 8.1 | 11.0 | 27 | 47 | 64 |

Earlier hedges gained nothing that these runs resolve. The price of the choice is cache misses on the second copy: at 2,000
reads a second, 3.8-5.4% of reads waited over 1 ms for the disk, against 0.7-2.7%.

At 100 servers, p99 at 2,500 and 3,500 reads a second was 53 and 105 ms before the change, and 45 and 74 ms after it. At
5,000 it was 234 ms before and 1,098 ms after, and at 6,000 the failed reads rose from 384 to 318,353. The machines differed
(48 two-core clients, then 24 four-core ones), so neither difference is the change's own. The time inside the servers fell
at those two steps, so the added delay is in the clients or the network. The 10-server runs also differed by this much
between two sets of machines: 31 and 45 ms at 2,500. The scaling ratio rose from about 70% to 100% mostly for that reason.

To test the choice by itself, two clusters of 32 servers shared one CPU at the same time, at 10,000 to 35,000 reads a second
each. Of 540,000 reads, 20,464, 8 and 192,928 failed with the choice, and 65,404, 514 and 240,994 without it. So it does not cause
the failures. In the 100-server run, commit p99 also rose from 78 to 832 ms, and commits touch no page server. That points to
the client machines, each of which received 200 MB/s instead of 100.

Wrong turn: in three alternating pairs, one run after the other, the choice failed four to five times as many reads in the first step. Further runs
reversed that, because the shared VM's speed drifted by more. A variant that diverts only a share of the reads, and none
above 20 ms, was no better in three simultaneous pairs.

## TLS, and small client machines

Profiles of the generator at 25,000 reads and 22,000 appends a second, one run each:

| Share of its CPU | Kernel | tokio | AES-GCM | rustls | `malloc` and copies | Client library | Generating and recording |
|---|---|---|---|---|---|---|---|
| Plaintext | 63% | 12% | | | 5% | 4% | 9% |
| TLS | 54% | 9% | 6% | 5% | 7% | 4% | 8% |

`send` alone is over a third. A record layer of our own, decrypting in place, could save at most the 5% of rustls and 2% of
copies. That seemed too little to replace a reviewed implementation. It was built later, for the workers (`../operations/transport-security.md`).

Three-core client machines that saturated at 6,250 reads a second also sent 8,400 appends a second of eight records each.
On such machines the tunnel and the VM's agent take over twice the client's own CPU, so the remedy is fewer writers.

## What a client does on failure

A call retries for 10 s unless you set another timeout, and then returns its last error.

**Reads** go straight to the first copy of the page's shard.

| Event | Reaction |
|---|---|
| The copy refuses, or its connection breaks | The next copy is asked at once. `too_old` and `corrupt` are returned only if no copy has the page. |
| It is slower than 98% of this client's reads, and takes over 1.5 ms | The next copy is asked too (a hedge), unless it has recently been as slow. At most 5% of reads have a hedge that loses. |
| It answers nothing at all for 400 ms | The same, without that limit. |
| Its replay is further behind than the other copy's, past 55% of the lag bound | Up to 80% of its reads move to the other copy, which frees its core and disk for replay. |
| Its recent mean latency is over 1 ms and an eighth above the other copy's | Reads move to the other copy until the difference is gone. |
| It loses to a hedge, is unavailable or is disconnected | Reads go to the other copy first. One background probe at a time finds out when it is back. |
| Every copy refuses | The read is retried. While most retries fail, a client sends about 50 a second for each worker. |
| Every copy is overloaded | Reads wait in the client, in order. If that queue grows for over 1 s, those that have waited 250 ms get only spare capacity, and mostly time out. Calls for over 256 pages do not wait. |
| A shard, a page server or a log replica has moved | The client learns it from the cluster. |
| A connection is silent for 3 to 4 s, but its address answers | It is replaced, and the name is resolved again. |
| Every log replica is silent | Reads are refused after 1 s, because the log may have begun a new epoch. |

**Appends** are saved exactly once, in the order of submission. A writer has up to 64 batches or
64 MiB in flight, and resends them through pushback and leader changes without a time limit. To bound
a wait, put a timeout on the pending append. Waiting on it again later gives its outcome.

| Outcome | The batch is |
|---|---|
| Its positions | Saved. |
| `Invalid`, `PositionMismatch` | Not saved. The writer stays usable, unless this happened during a failover. |
| `Aborted` | Not saved, because it was submitted behind a batch that was refused. |
| `Fenced` | Not saved. Open a new writer. |
| `OutcomeUnknown` | Perhaps saved: a reply was lost, and the session has ended. Read the log or a page to find out. |

If you discard a pending append and its batch fails, closing the writer returns that error.

If a process dies with an exclusive writer open, shared writers can open again after 8 s. With
`open_persistent_exclusive_writer`, which PostgreSQL uses, they are refused until `writers close`.

A call that times out or is cancelled leaves no session and no lease. An exclusive open may still
have fenced earlier writers, and a submitted batch may still be saved.

## The speed of one client thread

Each figure is the median of three runs on 8 cores of a shared 32-core AMD EPYC VM. Rates varied by up to 31% between runs.

One client thread reads cached pages from a `dev` cluster in memory, and appends 125-byte batches:

```sh
cargo run --release -p surgepage-client --example measure_client dev/cluster.toml
python python/examples/measure_client.py dev/cluster.toml
```

| Pages or batches a second (client CPU for each) | Rust | Rust, TLS | Python | Python, TLS |
|---|---|---|---|---|
| `get_page`, 1 in flight | 8,600 (47 µs) | 7,900 (52 µs) | 8,500 (53 µs) | 7,700 (57 µs) |
| `get_page`, 64 in flight | 346,000 (2.8 µs) | 222,000 (4.3 µs) | | |
| `get_page`, 32 in flight over 16 clients | 114,000 (8.8 µs) | 64,000 (16 µs) | | |
| `get_pages` of 64 | 228,000 (2.9 µs) | 164,000 (4.3 µs) | 212,000 (3.4 µs) | 153,000 (4.9 µs) |
| `append`, 1 in flight | 2,900 (54 µs) | 2,500 (69 µs) | 2,600 (120 µs) | 2,200 (143 µs) |
| `append`, 64 in flight | 97,000 (3.2 µs) | 94,000 (3.8 µs) | 97,000 (9.1 µs) | 81,000 (11 µs) |

A lone request mostly pays for waking threads, so batch or pipeline where you can. One run of
`surgepage get-page` takes 9 ms, or 19 ms with TLS.
