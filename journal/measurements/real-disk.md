# 0.3.0 on a real disk, and on other workloads

**Problem.** 0.3.0 changed the controller, the store, the archive's index and pushback, and had been measured only in memory.

Every run has two page servers, and is a single one unless stated. None had a wrong page or a lost record. The builds are 1770c04f (A), then with the
[archive's paced reads](../design/archive/archive-writes.md#reads-and-deletions) and the index's throttle (B), and then with
[fewer neighbors](../design/store/neighbor-replay.md#a-burst-that-the-bound-absorbs) (C).

## The reference options

`--scale 0.02 --cores-per-server 1`, with the archive, and shortened to 24-39 s and 1.5 GB of pages: `--time-scale 0.025`, or `--data-scale 0.0005` and a
bound of the same seconds of log. A variant changes the named keys in every phase of `month-end.toml`. In so short a run, one slow second is a miss.

On idle Zen 3 VMs, with at most 0.02% of steal, all log was saved without pushback:

| Workload | Build | Holds | Read p99 (worst second), ms | Slow seconds | Commit p99, ms | Images a second | Busy cores |
|---|---|---|---|--:|--:|--:|--:|
| `read-after-write.toml` | A | Yes | 2.1 (3.3) | 0 of 38 | 3.5 | 12,700 | 0.93 |
| `hot-page.toml` | A | No: the hot page has 4.1 ms | 3.6 (4.9) | 2 of 24 | 4.6 | 13,700 | 1.45 |
| `pulse.toml` | B | No | 4.2 (8.0) | 12 of 36 | 9.0 | 12,700 | 1.39 |
| `write_skew = 0.6`, `append_fraction = 0.1` | B | Yes | 1.5 (2.7) | 0 of 38 | 4.2 | 32,100 | 0.96 |

All other runs are from a 32-core Intel VM whose disk served compilers and test suites, at a load average of 40 to 145. **No run on that disk held.**
The nodes had six CPUs of their own, or twelve from `--scale 0.1`, unless stated.

| Workload | Build | Log saved | Read p99, ms | Slow seconds | Images a second | Busy cores |
|---|---|--:|--:|--:|--:|--:|
| `month-end.toml` | 0.2.0 | All | 15.7 | 15 of 38 | 11,700 | 0.71 |
| The same | A | All | 4.1 | 4 of 38 | 12,700 | 0.77 |
| The same at `--time-scale 0.07` | 4b2f7c06 | 72% | 42 | 105 of 108 | 8,000 | 0.61 |
| `hot-page.toml` | A; B | All | 7.6; 1.9 | 18; 1 of 24 | 13,700; 13,500 | 1.46; 1.02 |
| `pulse.toml` | A; C | All | 31; 66 | 18; 18 of 36 | 13,100; 12,200 | 1.50; 1.44 |
| Records of 4-8 KB | A | All | 14 | 8 of 38 | 1,600 | 0.58 |
| 80% of reads 2 to 15 s old, on the written pages | A | 97% | 17 | 26 of 38, void | 11,700 | 0.99 |
| 200 hot pages with 40% of the records, at 5 us each | A | All | 10 | 25 of 38 | 7,100 | 1.10 |

In the third row, other processes discarded 1.1 GB/s. A block trace attributed 0.4% of its page reads of over 3 ms to our own requests, and 5% to no cause.
**The reference run itself holds on the idle Xeon**, in one run of d4f19cdb with the archive: read p99 1.25 ms, worst second 2.7 ms, commit p99 3.6 ms, 0.73 busy cores, 11,900 images a second and 0.09% steal.
`three-bursts.toml` has no result on a quiet disk.

## The same without a disk

To separate the CPU and the controller from that disk, A ran in memory at three times the load: `--scale 0.06 --time-scale 0.008 --data-scale 0.0002
--max-apply-lag 315GB --no-archive`. **All eleven runs held**, with a commit p99 of at most 3.5 ms. They last only 6 to 12 s.

| Burst of | Read p99, ms | Images a second | Busy cores of 2 |
|---|--:|--:|--:|
| `month-end.toml` | 0.7 | 23,100 | 0.80 |
| `lease.toml` | 0.6 | 23,000 | 0.81 |
| `image-heavy.toml`, deltas | 0.5 | 20,600 | 0.72 |
| `write_skew = 0.6`, `append_fraction = 0.1` | 0.6 | 52,700 | 1.00 |
| Records of 31-60 bytes | 0.6 | 43,600 | 1.10 |
| Records of 300-1,500 bytes, `write_skew = 0.8`, `append_fraction = 0.2` | 0.5 | 13,200 | 0.66 |
| Records of 4-8 KB | 0.4 | 4,400 | 0.59 |
| `scan_fraction = 0.6`, `read_skew = 0.3` | 0.5 | 23,300 | 0.77 |
| `append_fraction = 0.9`, reads after half of the appends | 0.6 | 10,100 | 0.70 |
| One writer, reads after half of the appends | 0.8 | 22,800 | 0.80 |
| 200 hot pages, as above | 0.7 | 17,700 | 1.38 |

## A busy worker shares its core with the index

`bench` gives a page server only its workers' CPUs. A scheduler trace of `pulse.toml` (C) shows that the index's threads, at nice 10, kept one worker
off its CPU 105 times in 36 s, for 331 ms in all and up to 6.3 ms each. In `hot-page.toml` (B) it was 55 ms in 24 s. That probably contributes to the miss of
`pulse.toml`, though its slow seconds on the idle VM also had host stalls of 3 to 7 ms. **This is open.**

A C program isolates the effect: a pinned thread serves 5,000 requests a second beside a thread that always computes. Cells have the p99 of the requests' delay in ms,
and the other thread's share of the CPU.

| The serving thread | Nice 10 | `SCHED_IDLE` | Nice 10, `sched_yield` every 200 us |
|---|---|---|---|
| Sleeps, 70% busy | 0.01; 27% | 0.01; 28% | 0.19; 28% |
| Polls | **3.9**; 10% | 2.5; 0.8% | 0.11; 1.3% |

So only a worker that polls or stays busy suffers. Both alternatives starve the index beside it, and neither was built. The untried remedy is a worker
that sleeps instead of polling while a background thread runs. A spare CPU should avoid the problem.

## The highest scale

Without the archive, with two cores for each server and 3 GB of pages. Figures are the burst's, for each second.

| Workload | `--scale` | Build | Pushback, s | Slow seconds | Read; commit p99, ms | Images | Disk operations | MB read; written |
|---|--:|---|--:|--:|---|--:|--:|---|
| `month-end-steady.toml` | 0.1 | 0.2.0 | 0 | 3 of 55, with host stalls over 30 ms | 1.8; 6.5 | 19,300 | 27,700 | 229; 301 |
| | 0.1, six CPUs | B | 0 | 16 of 55 | 69; 36 | 13,000 | 17,100 | 231; 235 |
| | 0.1, six CPUs | C | 0 | 36 of 55 | Failed | 9,100 | 15,300 | 156; 185 |
| | 0.16 | 0.2.0 | 1.2 | 1 of 34 | 2.3; 120 | 22,700 | 37,200 | 314; 408 |
| | 0.16 | B | 0 | 0 of 34 | 1.8; **10.9** | 20,300 | 27,000 | 363; 372 |
| `month-end.toml` | 0.05 | B | 18.6 | 1 of 30 | 2.4; failed | 24,700 | 19,700 | 309; 260 |
| The same on one shared core each, 2.2 GB | 0.03 | 0.2.0 | 0 | 38 of 38 | 13; 18 | 17,300 | 20,200 | 153; 186 |
| | 0.03 | A | 0 | 31 of 38 | 9.3; 26 | 18,600 | **13,900** | 234; 193 |

- On six CPUs the generator and the log share two, so only the counts mean anything. C's generator fell behind, shed 17% of the reads and sent 94% of the log.
- Seven more steady runs, at 0.04 and 0.06 on overloaded CPUs, are left out. Their starting lags differed, two had pushback of 2 to 5 s, and in one 3,046 reads failed behind a generator that was 0.3 s late.
- **The goal of 1.6 times 0.2.0's scale from the steady state is not shown.** At 0.16, B missed only the commit p99, and 0.2.0 slowed writers. No bisection was run.
  For equal log, C's servers write 0.65 of 0.2.0's bytes, so a disk that limits those would hold 1.5 times as much, or less with the log on it. That is extrapolated.
- With the 105 GB bound, the burst needs **0.69 of 0.2.0's disk operations**, and writes 4% more bytes. The highest scales were not compared.
- At 0.05 the device was the limit: it wrote 380 MB/s in all, and spent 85% of its time in flushes.
- When an absorbed burst ends, the pace that regains headroom raised the images from 16,000 to 62,000 a second at once. The read p99 inside the servers stayed at 1.7 ms.
- While other programs made reads late, the normal phase ended at 13 to 27% of the bound instead of 10%, because replay for headroom then stops.

## PostgreSQL's WAL

`--capture`, without full-page writes, on the shared disk with one core for each server. pgbench has scale 120, and the archive is on. The ledger has 3 million accounts and
5 million entries with UUIDs and two more indexes, 1.1 GB in all, and no archive. Each transfer updates one account and inserts two entries.

| Capture | Workload and `--scale` | Build | Log saved | Pushback, s | Burst's read p99, ms | Slow seconds | Images a second | MB read; written | Busy cores |
|---|---|---|--:|--:|--:|--:|--:|---|--:|
| pgbench | `month-end.toml`, 0.02 | A | 78% | 26 | 14 | 15 of 46 | 17,600 | 234; 160 | 0.70 |
| | | C | All | 0 | 8.0 | 21 of 46 | 23,100 | 304; 210 | 0.86 |
| | `month-end-absorb.toml`, 0.1 | C | All | 0 | 2.6 | 4 of 22 | 19,600 | 277; 255 | 1.02 |
| Ledger | `month-end.toml`, 0.04 | A | 99% | 4.6 | 105 | 16 of 30 | 30,900 | 311; 294 | 0.87 |
| | With `--compress-images` | A | All | 0 | 2.5 | 3 of 30 | 30,800 | 299; 273 | 1.26 |

- **None holds, so four of five is not shown.** In the third run, another process discarded 4.9 GB during the first two seconds, and six reads failed.
- In the first, the disk was fast again from second 24, but replay rose by only 2% a second until second 38, and then reached 37,000 images. That is the growth of the limit for late reads,
  which ends early only after 5 s without any. So a 10 s disturbance probably cost 14 s more of pushback.
- **Compression saved only 7% of the written bytes, for 45% more CPU time.** The goal was 1.3 times the load. The latencies differ because of the disk's other users.
  Random updates go mostly to the accounts and to the index on a UUID, which LZ4 leaves at 0.79 and 0.86. The other relations have 0.51 to 0.65.
  An [earlier ledger](../design/store/fewer-disk-bytes.md#measurements) saved 26%.
