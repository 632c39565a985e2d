# Runs of releases 0.1.0 and 0.1.1

These figures were in the manual, and have not been repeated on 0.3.0. They are from 32-core AMD EPYC VMs with one virtio disk unless stated.
A lag bound is given at full scale.

## On a real disk

```sh
surgepage bench workloads/WORKLOAD --output report --page-servers 2 OPTIONS
```

Each row is the heaviest phase of one run on a Zen 3 VM, with the log and both page servers on one disk. Bounds are at full scale.
No read failed. With `--scale 0.02 --time-scale 0.1 --cores-per-server 1`, all the log is saved without pushback:

| Workload | Bound | Read p99 (worst second), ms | Holds | Other |
|---|---|---|---|---|
| `month-end.toml --faults faults/restart.toml` | 105 GB | 1.1 (2.9) | Yes | Recovery in 1.6 s. 0.1.0 has 4.8 (48) |
| `month-end-absorb.toml --faults faults/kill-after-burst.toml` | 500 GB | 0.6 (2.0) | Yes | Recovery in 1.2 s |
| `read-after-write.toml` | 105 GB | 1.2 (4.7) | Yes | With `--cluster`, as `init` writes it except for the memory limit and the bound |
| `hot-page.toml` | 105 GB | 1.0 (1.2) | Yes | The hot page has 1.3 ms |
| `pulse.toml` | 21 GB | 1.5 (2.8) | Yes | |
| `lease.toml` | 105 GB | 1.1 (4.9) | No: 2 slow seconds | 1.75 bytes of history for each log byte, read in 1.1 ms |
| `lease-large-records.toml` | 105 GB | 0.6 (1.2) | Yes | 1.41 bytes, 0.7 ms |

On another VM, `read-after-write.toml` had 13 slow seconds, and `pulse.toml` had 50 and 2 s of pushback. **These larger runs do not hold:**

| Workload | Bound | Options | Log saved | Read p99 (worst second), ms | What it misses |
|---|---|---|---|---|---|
| `month-end.toml` | 105 GB | `--scale 0.05 --time-scale 0.025 --cores-per-server 2 --no-archive` | All | 1.7 (4.4) | One second is slow, with a host stall of 12 ms |
| `month-end-absorb.toml` | 500 GB | `--scale 0.2 --time-scale 0.025 --cores-per-server 4 --no-archive --drain` | All | 1.9 (17) | Commit p99 is 10.8 ms. Two seconds are slow, with host stalls of 13-14 ms |
| `overrun.toml`, beyond the rated load | 500 GB | `--scale 0.1 --time-scale 0.05 --cores-per-server 2 --no-archive` | 52% | 8.5 | Void, with 5.7% steal and host stalls of 20-40 ms in most seconds. `saved_rate_cv` is 0.31 |

- The first writes 849,000 images in its burst.
- In the second, both copies together write 5.0 bytes for each log byte. After the last phase, the deferred replay is 1.96 million images, which take 32 s to drain.

## Bursts and overloads on 8-core VMs

These runs are **void**, since their hosts were shared. They use two page servers, and `--no-archive` unless stated.

| Workload | Bound | Options | Steal | Saved | Read p99, ms | Other |
|---|---|---|---|---|---|---|
| `small-overrun.toml` | 2 GB | | 6% | 99.8% | 3.9 | |
| `cliff.toml` | 105 GB | In memory | 1% | 99.4% | 118 | The last phase has 1.1 ms and no pushback |
| `overrun.toml`, 8 runs | 500 GB | `--scale 0.1 --time-scale 0.02`, 2 cores each | 3-11% | 70-97% | 5.6-39 | `saved_rate_cv` 0.16-0.89. **In one run 10,995 reads failed**, during host stalls of up to 180 ms |
| `overload.toml` | 105 GB | `--scale 0.02 --time-scale 0.1` | 5% | 78% | 3.3 | `saved_rate_cv` 0.18. `--policy idle` saves 87% |
| `month-end-absorb.toml` | 500 GB | `--scale 0.2 --time-scale 0.0125`, 2 cores each | 0.8% | All | 11 | 0.1.0 fails reads from scale 0.15 |
| The same with the archive | 500 GB | `--scale 0.1` | 3% | All | 9.0 | For each log byte, 5.1 bytes are written and 1.3 read beyond cache misses |
| `three-bursts.toml` | 500 GB | `--scale 0.1 --time-scale 0.01`, 2 cores each | 3% | All | 6.4 | No pushback. 1.86 million images, and 364,000 pages still pending |
| The same | 105 GB | | 2% | 84-100% | 8.3 | 3.37 million images, and 145,000 pending |

The highest `--scale` of `month-end.toml` without pushback, at `--time-scale 0.015` on one-core servers whose disks `slow-disk` limits:

| Bound | IOPS | `feedback` | `idle` | `age:0.5` | `age:0.85` |
|---|---|--:|--:|--:|--:|
| 105 GB | 8,000 | 0.0221 | 0.0231 | 0.0221 | 0.0170 |
| 105 GB | 16,000, halved in mid-burst | 0.0221 | 0.0241 | 0.0241 | 0.0221 |

With 500 GB, all four reach 0.0685, the highest scale tried. On the halved disk `idle` writes three to five times the images of `feedback`.

## Reads beside other clients

`cargo build --release && cargo run --release --example measure_isolation` measures one client's 5,000 reads a second on one worker,
on an 8-core VM. In two runs no read failed, and memory stayed within its limit. Steal was 0.1-3.5%, and over 0.5% in half of the cases.

| Beside | p99 of the worse run, ms | Worst read, ms |
|---|--:|--:|
| Nothing | 1.8 | 7 |
| A drop of 1 million pages; 1,000 more truncations of that file | 0.7; 2.6 | 5; 10 |
| 3,000 idle connections; 8,000 that stop reading | 0.3; 2.7 | 4; 8 |
| 1 million new one-page files; more than fit in memory | 2.5; 3.3 | 9; 23 |
| One 20 MB batch over 600,000 pages, whose own second has a p99 of 50 ms | 1.4 | 345 |
| A rebuild; a snapshot; a scrub; a scan | 2.1; 2.1; 1.7; 1.9 | 12; 8; 8; 9 |

In the example `measure_large_store` on that VM, 46 million pages with 20 million pending restart in 2.8-3.3 s, or 6.5-7.2 s without a spare core.
Of 5.5 million steps, 4 to 10 in each of three runs took 1 to 2.2 ms. None took over 0.3 ms in all three.

## Overload

```sh
surgepage bench workloads/read-overload.toml --output report --data-scale 1 --page-servers 1 --copies 1 \
    --cores-per-server 1 --client-threads 24 --tls --no-archive --data-dir /dev/shm/surgepage
```

| Reads a second offered to one core, in one run | 100,000 | 150,000 | 300,000 | 1,000,000 |
|---|--:|--:|--:|--:|
| Answered | 87,000 | 106,000 | 136,000 | 120,000 |
| p99 from 1 to 2 s after the overload, ms | | 0.7 | 1.2 | 1.6 |

Beside a flat-out writer, the example `measure_bulk_writer` gives 16 light writers a commit p99 of 4.9 to 10.9 ms in six runs of 8 s,
and 4.2 ms in one of 100 s. Those runs, on an 8-core VM, had 0.6-13% steal.

## Failures in a burst

One full-rate run at `--scale 0.7` (0.2% steal) had six faults. It saved all the log and failed no read, at a burst read p99 of 1.1 ms.

| Fault | Write outage | Worst second's read p99 |
|---|---|---|
| Kill / pause a page server | 0 / 0 | 6 / 1 ms |
| Kill / pause the log leader | 0.08 / 0.16 s | 6 / 1 ms |
| Pause a follower | 0.02 s | 4 ms |
| A page server's disk gets 50 ms slower | 0.01 s, with pushback | 5 ms, in the run below |

With `--faults faults/single-failures.toml`, no fault's worst second passed 6 ms. That run is void, with 1.8% steal and a second of 13 ms between two faults.

Four one-core servers that were 84% busy also saved all the log in these events, on a [variant](../design/control/spare-capacity.md#measurements) of
`month-end.toml` at `--scale 0.085 --data-scale 0.0005`. Steal of 2 to 3% makes the single runs void.

| Event | Pushback | Burst read p99 | Copying ends after the burst |
|---|---|---|---|
| Lose / wipe a server | 9.7 / 2.2 s | 4.7 / 8.1 ms | 12 / 14 s |
| Drain one beside a spare / double the servers | 0 / 0.1 s | 4.4 / 4.1 ms | 10 / 14 s |

Under a light load, a wiped server with two workers copied 180 MB/s, on a shared disk that writes 2.6 GB/s. On separate machines,
a leader with 5 or 20% packet loss, 50 ms of jitter, a capped link or a 20 IOPS disk was replaced in 0.6 to 1.8 s.

## Large clusters

### The subscriptions of 1,000 servers on one machine

```sh
cargo run --release -p surgepage-log-server --example log_throughput -- \
    --seconds 4 --warmup-seconds 1 --batch-records 224 --subscribers 4000 --cores-per-replica CORES OPTIONS
```

One run each on a Zen 5 VM. **Delivery misses its goal** of 2 ms, or 4 ms at 700 MB/s, because the machine's cores run out:
a commit costs each server 22 µs, and 50 or 83 servers share a core. Floors are in parentheses.

| `CORES` | Options | Commit p99, ms | Delivery p50 / p99, ms | Leader cores | Follower cores | Cores of all servers and writers |
|--:|---|--:|--:|--:|--:|--:|
| 3 | `--rate 350` | 6.6 | 0.8 / 3.6 | 1.0 (0.6) | 1.2 (0.5) | 9.1 (3.6) of 23 |
| 3 | `--rate 350 --kill-follower` | 6.3 | 1.2 / 3.9 | 1.0 (0.6) | 1.7 (0.7) | 9.6 (3.6) of 23 |
| 3 | `--rate 700` | 8.4 | 0.9 / 8.1 | 1.6 (1.1) | 1.9 (1.0) | 14.3 (6.5) of 23 |
| 6 | `--rate 350` | 5.8 | 1.3 / 7.2 | 1.0 (0.6) | 1.3 (0.5) | 8.0 (3.6) of 14 |
| 6 | `--rate 700` | 6.5 | 2.3 / 7.2 | 1.7 (1.1) | 2.4 (1.0) | 11.8 (6.5) of 14 |
| 6 | `--rate 350 --no-relays` | 5.8 | 0.6 / 2.3 | 1.0 (0.6) | 2.6 (1.6) | 4.9 of 14 |

### 100 machines

[`init-bench`](../../docs/workloads.md#real-machines) `workloads/scale-out-log.toml --cores-per-server 2 --no-archive --allow-plaintext --no-pinning`,
with the 105 GB bound. Page servers have two-core VMs, whose traffic passes through user-space tunnels. Speeds differ by up to a factor
of two, and steal makes **every run void**. No read failed. Cells have each run's p99 of reads after a write, in ms.

| Servers | Machines | 35 MB/s | 70 MB/s | 140 MB/s |
|---|--:|---|---|---|
| 10 | 10 | 7.6, 6.8, 8.0 | 8.1, 6.9, 7.8 | 9.9, 9.3, 9.7 |
| 300 | 100 | 9.5, 13, 13 | 11, 10, 14 | 10, 59, 17 |
| 1,000 of one worker | 100 | 13 | 12 | Not run |
| 300, release 0.1.0 | 100 | 18, 20 | 29, 39 | Saves only 100 and 86 MB/s |

**300 servers miss the goal of a quarter above 10.** At 200 MB/s, commits queue at either size. No node's cost grows faster than the log:

| 300 servers, from 35 to 140 MB/s | Leader | Follower | Median server machine | Busiest server machine |
|---|---|---|---|---|
| Cores of its processes | 0.42 to 0.45 | 0.39 to 0.57 | 0.19 to 0.19 | 0.33 to 0.32 |
| MB/s received and sent | 109 to 425 | 82 to 305 | 1.7 to 4.3 | 10 to 36 |

Read p99 in ms, with one single-worker server, one client and 140 kB/s of log for each machine, in two runs whose bound was not recorded:

| Reads a second for each server | 1,000 | 2,000 | 3,000 | 4,000 | 6,000 |
|---|---|---|---|---|---|
| 10 servers | 8, 8 | 10, 10 | 9, 11 | 13, 14 | 23, 24 |
| 100 servers | 19, 13 | 24, 18 | 29, 30 | 47, 39 | 77, 76 |

At equal p99, **a server among 100 holds a third to a half as many reads**. The machines are the limit: at 6,000 reads, server and client
use 0.3 cores, the tunnel and the kernel 0.9, and the host withholds 0.4.

## The sizing model

In one burst of `month-end.toml` at `--scale 0.05 --time-scale 0.025 --no-archive`, `plan`'s model predicted 32,900 images and 8,100 disk reads
a second. The run had 32,000 images and 7,100 cache misses.

## Not repeated since 0.1.0

These runs used release 0.1.0 or an earlier build. The journal has their figures, commands and methods.

| Run | Outcome |
|---|---|
| [Log throughput](../design/log/log-throughput.md#three-runs-of-each-configuration), [client speed](../design/client/client-reads.md#the-speed-of-one-client-thread), [rebuild and restore](../design/archive/archive.md#measured-times) | Rates and times of single components. |
| Faults on [one machine](../measurements/fault-runs.md#the-mixed-schedule-on-one-machine) and on [13](../measurements/fault-runs.md#the-promises-on-13-machines) | No wrong page or lost record. Reads failed while every node was down, and during four simultaneous faults. |
| [The settlement rehearsal](../measurements/rehearsal.md#the-rehearsal-on-three-page-servers) on separate machines | All log was saved, but **it missed both latency goals**, at a read p99 of 14.2 ms and a commit p99 of 47 ms. |
| [PostgreSQL redo on one core](../design/postgres/postgres-replay-speed.md#replay-on-one-core) | 4.9 times PostgreSQL's recovery, or 4.1 with full-page writes. |
| [Month-end on pgbench's WAL](../design/postgres/postgres-replay-speed.md#month-end) | **Only one of three runs held.** |
| [`postgres stream`](../design/postgres/postgres-replay-speed.md#import-and-stream) | Commits and catching up were slower than with `pg_receivewal`. |
| [Beside Neon](../design/postgres/postgres-replay-speed.md#beside-neon), for each page server core | 4.96 times the pages from disk, 13 times from memory, and 6.1 to 6.9 times the ingest. |
