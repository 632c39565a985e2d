# Relays

## Problem

`fan-out.md` dismissed relays by counting bytes. On 100 two-core VMs with three servers each, the limit was packets: a
follower's tunnel spends about 30 µs on each, and a commit took 150 sends and their acknowledgements. Commit p50 was 12 ms
at 5 MB/s, against 4 to 6 with 10 servers, and the cluster saved at most 68 to 100 MB/s. One follower of those runs had up
to 37% steal. With 100 servers there was no such cost, so relays start above that.

## Options

| Option | Result |
|---|---|
| Longer commit intervals | Not built. They lower the packet rate, but the last server still waits for all earlier sends. |
| Holding acknowledgements until delivery | Not built. It moves the wait from readers to all writers. |
| A relay that subscribes to its group's shards and splits them again | Not built. It needs its own positions, lineage and catch-up, each a way to a wrong page. |
| **A relay that forwards frames, and changes only request ids** | Chosen. All checks and flow control stay end to end. To a worker, its faults look like those of a connection. |
| Relays only where a measurement shows that they are faster | Not built. They remove the congestion that would select them. |
| No relays on loopback | Not built. Only benchmarks have over 100 servers there, and they should measure the real path. |

Relays do not sum progress reports; `../control/pushback-at-scale.md` bounds their rate instead. The leader used to replace a failed
follower in a large cluster. In an overload that made it send 3.3 times the log, and with relays the other follower has room.

## On 100 machines

`workloads/scale-out-log.toml`, 4 s for each rate. The replicas and the two clients had four-core VMs, the five of ten with
the least steal. A fifth of the server machines had over 10% steal. Runs alternated, and each 10-server run used other machines.
Cells have the p99 of reads after a write / commit p50, in ms.

| Servers | 5 MB/s | 35 | 70 | 140 | 200 |
|---|---|---|---|---|---|
| 10 | 9.8 / 4 | 7.6 / 4 | 8.1 / 5 | 9.9 / 12 | 8.5 / 13 |
| 10 | 6.9 / 5 | 6.8 / 6 | 6.9 / 8 | 9.3 / 13 | 13 / 35 |
| 10 | 7.8 / 4 | 8.0 / 4 | 7.8 / 5 | 9.7 / 14 | 103 / 198 |
| 10, release 0.1.0 | 6.7 / 4 | 6.9 / 5 | 7.2 / 5 | 8.1 / 8 | 11 / 13 |
| 300 | 9.5 / 6 | 9.5 / 7 | 11 / 7 | 10 / 13 | 23 / 21 |
| 300 | 11 / 7 | 13 / 8 | 10 / 13 | 59 / 23 | 33 / 680 |
| 300 | 11 / 6 | 13 / 8 | 14 / 9 | 17 / 17 | 113 / 258 |
| 300, release 0.1.0 | 17 / 16 | 18 / 20 | 29 / 54 | 37 / 1,221; saves 100 | saves 85 |
| 300, release 0.1.0 | 15 / 15 | 20 / 20 | 39 / 166 | 27 / 1,294; saves 86 | saves 64 |
| 1,000 of one worker | 11 / 7 | 13 / 8 | 12 / 12 | | |

Two earlier pairs had two more client machines with heavy steal: at 140 MB/s, 25 and 17 ms with 300 servers, and 17 and 18
with 10. Around the 59 ms phase, hundreds of workers changed their source, from each follower in turn.

The relays' own gain, on the 60 machines with the least steal and with 8,192 shards, one run each:

| Servers | 5 MB/s | 35 | 70 | 140 |
|---|---|---|---|---|
| 10 | 6.6 / 4 | 7.0 / 4 | 9.0 / 6 | 12 / 14 |
| 300, relays | 8.2 / 6 | 12 / 8 | 12 / 11 | 11 / 14 |
| 300, direct (d0a8b3e) | 12 / 10 | 9.5 / 10 | 11 / 14 | 20 / 289 |

So relays raise the rate and shorten commits. Below the direct limit they do not clearly speed up reads. A follower sends
8,000 packets a second instead of 18,000 to 26,000, or 34,000 in release 0.1.0.

## On one machine

There they cost: the followers' sends move to the cores that the 1,000 servers share, and a frame queues there twice.
`log_throughput --subscribers 4000` on a Zen 5 VM, delivery p99 in ms of every run with under 0.7% steal:

| Variant | Cores for each replica | 350 MB/s | 700 MB/s |
|---|--:|---|---|
| Direct | 6 | 3.3, 3.0 | 5.0, 6.1 |
| Direct, pinned partitions | 6 | 2.5 | |
| Direct, pinned, at nice 10 | 6 | 1.6 | 25, as other processes starved them |
| Relays | 6 | 4.2, 6.9 | 12, with commit p99 43 |
| Relays | 3 | 3.2 | |
| Relays, pinned, `SCHED_BATCH` | 3 | 2.5 | 4.8, with commit p99 18 |
| Without the two bursts below: direct | 6 | 2.3 | 6.4, with commit p99 31 |
| Relays | 6 | 7.2 | 7.2 |
| Relays | 3 | 3.6 | 8.1 |
| Relays, pinned, `SCHED_BATCH` | 3 | 6.7 | |

Pinning cut the p99 of a partition's wake-up from 1.3 to 0.6 ms, but gave no resolved gain with relays, and was dropped.
Five pinned direct partitions gave 3.9, `SCHED_BATCH` alone 4.1, and pinning with 6 cores 19 at 700 MB/s. One direct run beside a
compiler gave 14. The tail is even over the load's threads and over time.

Heartbeats between commits, and the simultaneous acknowledgements of all windows, were bursts that should have delayed several
percent of the commits. Both are gone. The guess that they made the tail with relays was wrong.

The floors in the manual are the replicas' cost with 16 subscribers (0.56 and 0.34 cores for each 350 MB/s) plus 7 µs for each send,
and 10 µs for each server and commit, for a receive and a send.

## Slow links

A four-worker server caught up through a proxy limited to 2 MB/s. One run each, with a backlog of about 25 MB.

| Version | Time | Bytes | Changes of source |
|---|--:|--:|--:|
| The handshake's reply must arrive within 1 s | 20 s | 39 MB | 31 |
| Any frame proves the connection | 28 s | 56 MB | 62 |
| And a waiting subscription gets congestion notices | 13 s | 24 MB | 0 |

The first fix alone was worse: workers still timed out behind each other's windows, and the connection now survived to
deliver their abandoned frames.

## 16 workers

Small clusters do not run this code. Alternating runs on an 8-core Zen 5 VM, of 4 unpinned servers with 4 workers:
`read-after-write.toml --scale 0.1 --time-scale 0.012 --data-scale 0.0005 --tls --no-archive`, in memory. Five of eight pairs were
void, and in each of them the side with more steal was slower.

| Burst | Read p99, ms | Commit p99, ms | Page server CPU, s | Replica CPU, s |
|---|---|---|---|---|
| Release 0.1.0 | 1.25, 3.06, 2.75 | 2.6, 5.3, 4.6 | 33.3, 36.1, 36.4 | 17.5, 18.7, 18.7 |
| 0f574f0 | 1.49, 2.06, 2.30 | 3.1, 3.7, 4.3 | 35.7, 35.9, 37.6 | 18.6, 18.0, 19.0 |

With `log_throughput --rate 350`, the medians of eight pairs were 4.4 ms for commit p99 in both, and 0.43 and 0.36 cores for a follower.

## The thresholds and the failure handling

A growing cluster changes how the log reaches its workers, without configuration.
[Benchmarks](../../measurements/earlier-releases.md#large-clusters) has the figures, and [placement](../../../docs/operations.md#add-page-servers) the choice of `shard_count`.

| Size | Change |
|---|---|
| Over 100 workers | A server's subscriptions share one connection to each replica, each with a 1 MiB window. A replica sends on up to 16 threads, and commits are up to 3 ms apart. |
| Over 100 servers | The log passes through relays. |

### Relays

The servers, sorted by zone and id, form groups of up to 16. For each log replica, a different member carries the whole
group's subscriptions on its own connection. The others reach it at its `address`.

A relay changes only request ids, so each worker still checks the range, shards and lineage of its frames. It receives
and sends on up to 16 times its own share of the log.

| Fault | Result |
|---|---|
| A relay is slow | Workers use their standby source, which has another relay. |
| A relay is down, or runs release 0.1.0 | Its group connects directly, and returns within 6 s of its first answer. |
| A member stops reading | Its subscriptions pause. Above 16 MiB of unsent frames, the relay closes the connection that has stalled longest. |
