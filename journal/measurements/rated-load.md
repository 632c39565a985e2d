# The standard runs on the new store, and the saturation guard

Unless stated, runs were on three otherwise idle 32-core VMs without AVX-512, which we take for Zen 3. No run had a wrong page or a lost
record. "Baseline" is 2a70dea with the new `bench`. "Guard" is the change of ed7e078. Figures are for the heaviest phase, and
`docs/benchmarks.md` has the commands.

## At the full rate, in memory, with TLS

| Run | VM | Commit | Steal | Saved | Read p99, ms | Failed reads | Busy cores in the burst; before it | Images |
|---|---|---|---|---|---|---|---|---|
| 16 cores, 105 GB | 1 | 021d5ac, with 6 s of `perf` | 0.38% | 69.8% | 13.8 | 0 | 15.3; 9.0 | 25.2 M |
| | 3 | ed7e078 | 0.04% | 80.9% | 15.2 | 0 | 15.2; 8.1 | 29.6 M |
| | 3 | Baseline | 0.02% | 87.5% | 60 | 0 | 16.0; 10.5 | 33.0 M |
| | 3 | ed7e078 | 0.22% | 74.2% | 12.2 | 0 | 15.5; 8.5 | 26.9 M |
| | 3 | Baseline | 0.19% | 75.0% | 346 | 0 | 16.0; 11.2 | 27.8 M |
| | 3 | ed7e078 | 0.19% | 74.6% | 12.3 | 0 | 15.3; 9.1 | 27.2 M |
| | 3 | Baseline | 0.11% | 78.1% | 367 | 0 | 16.0; 11.1 | 29.3 M |
| 12 cores, 500 GB | 1 | 021d5ac, with 3 s of `perf` | 0.05% | 85.7% | 799 | 417 | 11.4; 8.9 | 546,000 |
| | 3 | ed7e078 | 0.25% | 82.3% | 26.5 | 0 | 10.7; 8.3 | 309,000 |
| | 3 | ed7e078 | 8.2%, void | 58.4% | 20.6 | 0 | 10.7; 8.6 | 213,000 |

None holds, so neither series went on to five runs. The new code saved less than the baseline in each pair. Most of the baseline's latency is
its generator's send delay; inside the servers, p99 fell from 37-44 to 11-17 ms. Over two thirds of the new code's slow reads waited for
their position, and we did not find out why.

A saturated worker's profile is flat: `sendto` 19%, `pread` 9%, `pwrite` 8%, `recvfrom` and `epoll_wait` 6%, copies 6%, AES-GCM 6%, indexing 4%.
The image files stayed within the part that `bench` writes through, and `runs` outgrew it by 3-9%.

Not built:

- `ring` has an AES-GCM for CPUs with VAES but no AVX-512. It could save an estimated 3% of a worker, on those CPUs only.
- More spare slots on a full core. Writes average 1.15 images, but `../design/store/store-cpu.md` suggests a gain of only about 2% of a worker.
- tokio's `process` feature takes a global lock in each poll: 0.3-0.6% of a worker, and 5.5% of the polling generator.

Wrong guess: 27 GB of `standby_log_bytes` looked like a doubled stream. It counts positions of the whole log for each worker, so it was 11%.

The first touch of a new VM's memory took 347 s for 100 GB on VM 1. Later runs prepare their files in 40 s.

## The saturation guard

In the first 12-core run, indexing and reads filled the cores while lag and memory were plentiful. The only limit for that case was the
one on receive lag, which settles at half a second. Reads waited 0.6-1.7 s for seven seconds, and some failed.

| Option | Verdict |
|---|---|
| Serve reads before indexing | They would wait for their positions instead. |
| Lower the threshold on receive lag | It misses a worker that is current while its reads queue. |
| **Limit writers while reads queue on a full core** | Chosen. A light log is exempt, since slowing it frees nothing. |

Two workers, `month-end-absorb.toml --scale 0.21 --time-scale 0.01 --data-scale 0.0006 --max-apply-lag 3000GB --tls`, on 774ce84. The variants
ran side by side on halves of VM 2, and changed halves for the second pair:

| | Saved | Read p99, ms | Failed reads |
|---|---|---|---|
| Without the guard | 100%, 89% | 57, a failed read | 0, 54,806 |
| With it | 68%, 72% | 19, 46 | 0, 0 |
| `cliff.toml` without | 100% | 1.4, worst second 2.5 | 0 |
| `cliff.toml` with | 100% | 1.4, worst second 7.7 | 0 |

It costs writers a fifth to a third there, and does not reach 4 ms. It was kept because failed reads come last.

The same commit adds up to 40 to the pressure of a full core, since the busiest worker served as many reads as any. Afterwards the busiest
served 15,000 a second and the least busy 16,000-18,000. Its gain by itself was not measured.

## On a real disk

| Run | VM | Commit | Steal | Saved | Read p99, ms | Slow seconds | Other |
|---|---|---|---|---|---|---|---|
| Absorb, 500 GB | 2 | 774ce84 and the guard | 0.11% | All | 1.86 | 2 of 38 | Commit p99 10.8 ms; 3.84 bytes read and 4.96 written for each log byte; 850,000 cache misses |
| `overrun.toml`, 500 GB | 2 | The same | 0.01% | 68% | 4.86 | 69 of 159 | `saved_rate_cv` 0.57. The host probe also waited 4-6 ms, so the disk was probably at its quota |
| `--scale 0.05`, 105 GB | 2 | The same | 0.02% | All | 1.66 | 1 of 38 | 830,000 images |
| Reference with `restart.toml`, 105 GB | 3 | ed7e078 | 0.01% | All | 2.48 | 15 of 156 | Worst second 11.1 ms; recovery 1.24 s |
| `read-after-write.toml`, 105 GB | 3 | ed7e078 | 0.00% | All | 1.59 | 5 of 156 | p99 rose from 4.9 to 10.3 ms over seconds 134-138, without host stalls |

These ran on an 8-core VM, on 774ce84 with the guard, without the archive, and with the reference run's options unless stated.
**All are void**, and none holds. No read failed.

| Run | Steal | Saved | Read p99, ms | Other |
|---|---|---|---|---|
| 500 GB | 11% | All | 5.4 | 163,000 images |
| The same with `restart.toml` | 9.7% | All | 4.7 | Recovery 1.06 s |
| A lease through the burst, 105 GB | 8.5% | All | 10.6 | Each copy grew by 4.9 GB for 0.84 GB of log; changed pages were not counted |
| The same with large records | 3.3% | All | 2.4 | Each copy grew by 1.9 GB |
| `three-bursts.toml --scale 0.1 --time-scale 0.01`, 4 cores, 500 GB | 3.0% | All | 2.5, 6.4, 1.5 | No pushback; 1.85 million images, and 365,000 more to drain |
| `overload.toml` | 12% | 83% | 5.5 | `saved_rate_cv` 0.09; no pushback in `after` |
| `hot-page.toml` | 7.1% | All | 3.4 | Hot-page p99 4.09 ms |
| `pulse.toml` | 3.2% | 97% | 44 | 11.6 s of pushback |

On another such VM, `plan workloads/month-end.toml --cores-per-server 8` passed three times of three, with a trial p99 of 2.8-2.9 ms.
The first needed all three trials.
