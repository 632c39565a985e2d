# Bulk writers, caps and what clients see

## Problem

One writer with a full window raised the others' commit p99 to 16-1,000 ms. The guess was the 16 MiB replication window. The
larger part was pushback: the writer drove a page server to a hard limit, where the fair queue admits nobody.

## Options

| Option | Result |
|---|---|
| A fixed cap on each writer's unsaved bytes | Not built. It slows a lone writer, and does nothing about pushback. |
| Light writers skip the rate limit | Not built. They would still meet the hard limit. |
| Hold a bulk writer's appends apart, stop it halfway through the throttled range, and size its window by commit latency | Chosen. The parts were not measured apart. |

`measure_bulk_writer`, 8-core VM, three alternating pairs of 8 s, with 0.6-13% steal:

| Bulk writer | p99 before, ms | After | Log before, MB/s | After |
|---|---|---|---|---|
| 256 KiB batches, on the disk | 888, 912, 283 | 6.5, 4.9, 10.9 | 162, 165, 52 | 140, 152, 108 |
| 1 MiB batches, in memory | 374, 362, 20 | 7.7, 9.1, 8.6 | 224, 215, 273 | 173, 181, 171 |

Other runs had 11-14 ms with 7-20% steal. The first version classified sessions only after their first append, so a whole
window got in first; two of its six runs had 194 and 457 ms.

## Caps

Caps are annotations, which a version-1 replica ignores. A read cap in the page servers would need a share for each worker and
a refusal for each excess read, so the client library enforces it. The price is that it binds only that library.

## Alerts

A paused server cannot measure its pause, so clients report histograms to the leader. A scan and a slow cluster look the same
from one client, so the alert needs a majority of the readers. Warnings are not problems, because a busy machine causes them.

Prometheus from conda-forge with the shipped rules, one run of 145 s each at 2 MB/s (7 in the healthy burst and the CPU overload):

| Case | Alerts |
|---|---|
| Healthy burst; scans; a leader paused for 0.3 and 2 s | None |
| Both servers paused for 30 ms each second | ReadLatencyHigh; `top` had 23 ms at clients and 0.4 ms in servers |
| Read overload of limited disks | ReadOverload, ReadsFailing, ReadLatencyHigh, Pushback |
| CPU overload | Pushback |
| A page server's disk 50 ms slower | Problem `slow_server`, ReadLatencyHigh |
| A follower's disk 30 ms slower | LogSyncSlow |
| A page server cut from the log, or destroyed | ServerBehind, Problem `unreachable_address`, and ReadsRefused or NodeDown |
| The leader's link 200 ms slower | Problem `slow_follower` |
| The leader cut from clients or page servers | None, so LeaderHandover was added |

Four runs that shared a full tmpfs also fired DiskAlmostFull, and the CPU overload fired NoLogLeader, probably after its cluster had stopped.
