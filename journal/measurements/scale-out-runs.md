# Earlier runs with many page servers

These are from development builds without relays. `../design/log/relays.md` has the later runs.

Results of [`bench`](../../docs/workloads.md) with many one-worker page servers, without TLS or an archive. No run returned a wrong
page or lost a record. A **floor** is a phase of the same run without a log, so it measures the network and the wake-ups.

## 200 processes on one machine

```sh
surgepage bench workloads/scale-out.toml --output results --scale 0.1 --time-scale 0.5 --data-scale 0.16 \
    --page-servers 200 --no-archive --data-dir /dev/shm/surgepage
```

One run at 10,000 reads a second, on a separate 32-core AMD EPYC VM. A range covers its three floors or bursts.

| Phase | Read p99, ms | Commit p99, ms | Page server cores | Log replica cores |
|---|---|---|---|---|
| Floor | 0.76-0.90 | | 2.2-2.4 | 0.5-0.6 |
| Burst of 1.4 MB/s | 1.26-1.40 | 6.8-7.0 | 5.2-5.7 | 1.3-1.4 |

## 10 and 100 machines

Each page server is a one-core cloud VM with 33 MB of pages, which fit its cache. Hosts are shared, and their speed differs
by up to a factor of two. Traffic goes through user-space tunnels, with a round trip of at least 2 ms. No run holds 4 ms,
and neither does its floor. [`init-bench`](../../docs/workloads.md#real-machines) gets `--scale` and `--data-scale` of 0.1 or 1, so the
log has 1.4 or 14 MB/s. There are 3 or 24 four-core client machines. Both sizes ran at the same time, on a
development build of the unreleased version that had no pushback by receive lag.

### Latency above the floor

`workloads/scale-out.toml` gives each server 1,000 reads a second. Each row is one run, with no failed read.

| Page servers | p99 of each floor, ms | p99 of each burst, ms | Difference, ms |
|---|---|---|---|
| 10 | 12.4, 9.0, 11.8 | 14.9, 13.9, 13.1 | 2.5, 4.9, 1.3 |
| 100 | 14.7, 13.8, 12.0 | 15.7, 16.2, 14.0 | 1.0, 2.4, 2.0 |

The difference does not grow with the cluster, but **four of the six bursts miss the goal of 1.5 ms**.

### Reads held

Read p99 in ms for each step of `workloads/scale-out-steps.toml`, whose reads are uniform. Each row is one run.

| Reads a second for each server | Floor | 1,000 | 1,500 | 2,000 | 2,500 | 3,000 | 3,500 | 4,000 | 5,000 | 6,000 |
|---|---|---|---|---|---|---|---|---|---|---|
| 10 servers | 9.2 | 13.1 | 25 | 35 | 45 | 51 | 57 | 81 | 91 | 114 |
| 10 servers | 10.7 | 14.6 | 23 | 34 | 47 | 49 | 54 | 59 | 76 | 117 |
| 100 servers | 14.7 | 13.5 | 25 | 35 | 45 | 58 | 74 | 141 | 1,098; 0.2% failed | 6.6% failed |

Within 30 ms of the floor, 10 servers hold 20,000 reads a second and 100 servers hold 200,000. Up to 2,500 reads a second
for each server, both sizes have the same p99. **Near saturation they do not:** 100 servers fail reads from 5,000 on, and
10 fail none at 6,000.

### The next limit

The limit here is each VM's cost for a packet. When a machine saturates, its page server uses 10-13% of the core. The
tunnel and the VM's agent take most of the rest, and the host withholds about a quarter.

The three log replicas use 1.0 core together at 100 servers. Above 100 workers, their number of frames grows with
the cluster, at 330 sends a second for each server.

### Faults at 100 servers

One run with the burst's load had these faults in 85 s, one after another:

| Faults | Failed reads | Worst second's p99 |
|---|---|---|
| A page server loses its disk, loses power, is paused, is partitioned, is cut off from the log in one direction, and gets a slow disk | 0 | 26 ms |
| A log replica is partitioned, loses power, is paused, and loses its disk | 0 | 18 ms |
| All 103 nodes lose power for 2-4 s, with their unsynced writes | 183,191, all within 4 s | |

All 8.8 million returned pages were right, and every copy had all 9.2 million records.

## Longer and larger runs

These ran once each, on development builds of release 0.1.0, which sends 100 workers up to three times as many frames.

| Page servers | Client machines | Reads a second | Log | Burst | Floor p50 / p99 | Burst p50 / p99 | Failed reads | Pages checked |
|---|---|---|---|---|---|---|---|---|
| 10 | 5 | 25,000 | 3.5 MB/s | 1 min | 1.9 / 16.6 ms | 2.2 / 16.9 ms | 0 | 2.2 million |
| 100 | 48 | 250,000 | 35 MB/s | 20 min | 2.9 / 23 ms | 3.6 / 105 ms | 4 | 310 million |
| 879 | 48 | 351,600 | 5 MB/s | 30 s | 4.8 / 128 ms | 8.6 / 94 ms | 6,203 | 14 million |

- The 10 and the 100 two-core servers each had 2,500 reads a second and 130 MB of pages. The 879 each had 400 reads a
  second and 1.6 MB, so that run shows that the cluster works at this size, not how it scales.
- The 100-server latency is that of the first 13 minutes. The last 7 had eight faults (power losses, a pause,
  partitions, a slow disk and a replaced machine), with no failed read and a p99 of 139 ms.
