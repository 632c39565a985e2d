# Sizing

## First: a model alone

A scaled-down run would be more exact for the machine at hand, but takes
minutes and says nothing about which resource limits at full scale. `plan` sums over the Zipf
distribution in groups of ranks, and prices each operation with the probe.

**Calibration.** The bare steps alone predicted `--scale` 0.094 to 0.131 for month-end.toml on tmpfs
on three 8-core VMs. Pushback began between 0.04 and 0.06 on all three, so CPU costs are doubled.

**Disks, before that calibration:**

| VM | Probed random reads a second | Predicted | Largest scale without pushback | Smallest with |
|---|--:|--:|--:|--:|
| A | 87,000 | 0.053 | 0.05 | not reached |
| B | | 0.056 | 0.032 | 0.04 |
| C | 35,000 | 0.023 | 0.025 | 0.032 |

On a fourth VM, after the calibration, 0.029 was predicted and 0.0415 still held. A shared disk's
speed changes by more than 30% between the probe and the run.

## Then: a trial of the real servers

Blaming the disk's variation was partly a wrong guess. At saturation the servers used 1.5 of 2 cores and
half of the probed reads, because they keep the device's queue short while the probe keeps 64 reads in
flight. No constant over the probe captures that, and each change to the store made the constants stale.

| Option | Cost | Outcome |
|---|---|---|
| Probe the disk at a shorter queue | 1 s | Not built: it would copy the store's queue rule, which changed twice in a day |
| Bisect over `bench` runs | 4 minutes | Not built: `holds` is not monotonic on a shared host. One VM held 0.03 and 0.04, but not 0.02 |
| One overloaded run, whose saved rate corrects all costs | 30 s | Chosen. Pushback finds the capacity by itself |

Under pushback the lag is at 0.9 of its bound, which makes replay cheaper than in a run that holds, so
the model prices the trial at its measured lag. The corrections were 1.01, 1.21, 1.22, 1.27 and 1.42 on
8-core VMs, and 1.79 on a busy 32-core VM: that is how far the probe alone overestimates. With 80% of
the trial's load, one machine still had no pushback at 1.43 times the prediction, so the plan takes 90%.

One factor corrects both CPU and disk, so the resource that did not limit the trial may be oversized.
The accuracy on tmpfs was not measured again.

## Then: the load that holds

With 90% of the trial's load, the prediction matched the start of pushback, but latency misses its goal earlier. Seven loads from
0.6 to 1.45 times the prediction ran on each of three 8-core VMs, with 36 s bursts. Two VMs held 0.88 times the prediction, had 5
and 21 slow seconds at 1.0, and pushback from 1.15. The third was on a contended host: its clients issued reads 1 to 5 ms late at
p99, and no load held. The plan now takes 80%.

With 80%, six loads from 0.77 to 1.43 times the prediction ran once each on three 8-core VMs:

| VM | Predicted `--scale` | Loads that held | Loads that did not | Prediction against the largest that held |
|---|--:|---|---|--:|
| A | 0.058 | 0.045, 0.051, 0.075 | 0.058 (one slow second), 0.067, 0.084 | -22% |
| B | 0.056 | 0.043, 0.049, 0.056 | 0.065, 0.072, 0.080 | 0% |
| C | 0.057 | None | 0.044 to 0.081 | |

`plan` cannot foresee a shared host's load. C's host was contended during its runs: the clients issued reads
up to 2 ms late at p99, against 0.1 ms on A.

Those VMs gave 15, 18 and 18 servers for the rated load. On a quiet 32-core VM, 0.042 was predicted and 0.051 held. On a contended
one, `plan` and `bench` had 8 CPUs beside other runs, and 1.0, 1.2 and 1.43 times the prediction did not hold.

## Then: deferred replay and old positions

The lag now settles at 85% of its bound, and a burst that fits is not replayed. Bursts at `--scale 0.05 --time-scale 0.025`, on
tmpfs, one run each:

| Bound | Images a second, model | Measured | Client disk reads, model | Measured cache misses |
|---|--:|--:|--:|--:|
| 105 GB | 32,900 | 32,000 when steady; 27,000 on average | 8,100 | 7,060 |
| 500 GB | 11,300 | 3,900 on average; 22,000 in the last second | 8,100 | 7,860 |

The model's absorbed burst also replays an hour's backlog of the normal load. A real cluster has that backlog, but `bench`
starts without it. The controller resumes replay from about 75% of the bound, which the model leaves out.

A trial that misses 4 ms now fails the plan. At a load average of 50-125 on 32 cores, both attempts did, with 34.6 and 4.5 ms.
So the 80% above has not been checked against this store.

## The output, the model and its accuracy

`surgepage plan` measures the machine that it runs on for about a minute, and sizes a cluster of such
machines for a workload file. Run it on an idle machine, with `--data-dir` on the disk that page
servers will use. It needs 15 GB there, and leaves nothing behind.

```sh
surgepage plan workloads/month-end.toml --cores-per-server 8
```

It prints the cores, memory, disk and network of each node. The cores of a page server are its workers:
leave at least one more for interrupts. A second table compares bounds on apply lag:

| Row | Meaning |
|---|---|
| Page servers | Each has one disk like the measured one. |
| Cores needed, disks needed | For the heaviest phase, with every server up. |
| Space of a disk, drive writes a day | A day has the workload once, and otherwise its lightest phase. |
| Archive | The log and snapshots of such days over the default `retention`, before compression. |

`plan` exits with status 1 if a read fails in its last trial, or if read p99 there is 4 ms or more. It runs up to three.

| Option | Default | Meaning |
|---|---|---|
| `--zones N` | 3 | With more than 1, the other zones must hold every copy and every read. |
| `--copies N` | 2 | The copies of each shard. |
| `--cores-per-server C` | Half of this machine's | The most workers of a page server. |
| `--max-apply-lag SIZE,...` | Around the workload's, and one for all its log | The bounds to compare. |
| `--scale`, `--time-scale`, `--data-scale` | As in `bench` | Scale the workload first. |
| `--page-servers N` | | Runs the trial on `bench`'s cluster of this size, and also predicts the largest `--scale` that it holds at the same `--data-scale`. |

### The model

1. For each phase, `plan` derives image rewrites from the write skew, the lag bound and the chain
   limit. A burst that fits in the bound and in memory puts most of them off. Disk reads follow from the read
   skew, a cache of 6% of the data, reads at old positions, and pending records beyond memory.
2. A [probe](#the-hardwares-limits) gives the relative costs of these operations.
3. A trial gives their level. One real page server with up to four workers gets the heaviest phase's
   mix, with more log than it can replay. The plan uses 80% of the load at which pushback settles.

It assumes the default `history` and `max_record_age`, and leaves out TLS, snapshots and the network.

### Accuracy

In the burst of month-end.toml at `--scale 0.05 --time-scale 0.025 --no-archive`, one run:

| A second | Model | Measured |
|---|--:|--:|
| Images, once the lag is steady | 32,900 | 32,000 |
| Disk reads for clients | 8,100 | 7,100 cache misses |

The predicted capacity has not been compared with the largest load that holds in this release. Confirm a plan with `bench`.

## The hardware's limits

On a 32-core Linux VM, with a release build:

```sh
surgepage probe --data-dir DIR
```

| Step | Cost |
|---|---|
| Copy and checksum a page that is not in the CPU cache | 1.5 us |
| Load from memory that is not in the CPU cache | 296 ns |
| Redo a 130-byte insert | 72 ns |
| Receive a request and send 1, 4 or 16 pages over loopback | 9.9, 2.1 or 1.3 us of CPU for each page |
| The same for one page, from a sleeping thread | 41 us of CPU |
| Random page read, 64 in flight or alone | 4.9 or 42 us of CPU |
| Random page reads; random page writes | 84,000; 86,000 a second |
| Sequential read; sequential write | 1,570; 2,630 MB/s |
| Durable page write | 173 us |

`cargo run --release --example stages` measures one page server core against these costs.
