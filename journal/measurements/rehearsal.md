# Sizing the rehearsal

With two page servers, a crash doubles the survivor's replies, to 256 MB/s at a sixteenth of the rated load. These machines
cannot send that (`../design/control/receive-lag.md`). With three it is 192 MB/s, at the price of half as much log again. Each server's workers
now share one file system, with half as many appended pages, and the lag bound is 840 instead of 126 MB.

| Run, with three page servers | Log saved | Pushback | Failed reads | Read p99 |
|---|---|---|---|---|
| 70 s at 1/16. The crash script failed | 65.7 of 65.7 MB/s | None | 0 | 14.7 ms |
| The same machines with another log leader, and a crash just before the burst | 48.1 of 65.7 MB/s | None | 0 | 16.1 ms |
| 20 minutes at 1/20 on other machines and commit 9e47465, with the crash | 52.5 of 52.5 MB/s | None | 0 | 14.2 ms |

In the second run the log machines used a third of their CPU, and one follower fell 400 MB behind. We suppose that the
leader's link was the limit: on the next machines, a plain TCP stream carried 24 to 217 MB/s, depending on the pair. There was
machine time for one full run, so it ran at 1/20. Whether 1/16 would have lasted is not known. One follower was 290 MB behind
in that run too, and had caught up at its end.

## Periodic tails

Neither is explained.

- **2 s.** On one-core machines, p99 alternates between 9 and 18 ms, also in phases without a log, and in step on 100 machines.
  It is absent on one machine and in the rehearsal, whose odd and even seconds both have a median of 12.9 ms. Our only periodic
  work at 2 s sorts at most 256 hot pages, and has none without a log. So we suspect the machines. But a busy loop on idle
  one-core machines showed no clear period, and a UDP ping only two delays of 64 and 78 ms, 2 s apart.
- **5 s.** One more run of overload.toml on a disk had no second above 6 ms. The candidates are the kernel's write-back of the
  history files, `bench`'s progress line, and at low log rates the archive's `upload_interval`.

## Figures that were not measured again

- A restart with 1.09 GB of lag (`max_apply_lag = "1050GB"`, `--policy age`) failed no read and recovered in 1.3 s.
- On a separate 32-core VM, earlier code held the loss of a server (12 s of copying, p99 0.98 ms), and of a zone in one of two runs
  (34 s, 1.23 ms). The placement figures of 0.1.0 are from a quarter of the cores on a shared VM, so the two do not compare.

## The rehearsal on three page servers

`init-bench workloads/rehearsal.toml --scale 0.15 --data-scale 0.0008 --cores-per-server 4` gives each of three page servers
**a twentieth of the rated load**, with TLS, scrub, and an S3 archive with `retention = "2m"`. Page servers have 8-core
machines, and the three log replicas and three clients 7-core ones. In the middle of the 20-minute burst one page server
gets SIGKILL, and restarts after 5 s. One run:

| | Floor: no log, cached pages | Burst |
|---|---|---|
| Reads a second | 37,500 | 37,500 |
| Failed reads | 0 | 0 |
| Read p50 / p99 | 2.3 / 7.8 ms | 3.7 / 14.2 ms |
| Read p99 inside the servers | 0.2 ms | 3.6 ms |
| Worst second's p99 | 11 ms | 60 ms |
| Log | | 52.5 MB/s, all saved, without pushback |
| Commit p99 | | 47 ms |
| Peak apply lag | | 539 of 840 MB |

The restarted server caught up in 5 s. Memory peaked at 607 of 697 MB. All 53.9 million pages were right, and every copy
had all 490 million records.

**The run misses the latency goals of 4 and 10 ms, and its floor already misses the first.** It departs from a settlement
at a sixteenth of the rated load in these ways:

- One TCP stream between these machines carries 39 to 217 MB/s, so the load is a fifth lower. Three machines with slow links
  were replaced beforehand, and the log's leadership was moved to the best connected replica.
- To fit the disks, the database starts at 2.4 GB, and half as many records fill new pages as in `month-end.toml`.
- The lag bound is 16 s of burst instead of 300 s, but ten times the rated bound in proportion to the initial data.

## Resource use over 24 bursts

`init-bench workloads/repeated-bursts.toml --scale 0.02 --time-scale 0.8 --data-scale 0.0002 --cores-per-server 1`, with
TLS, `retention = "1m"` and `min_snapshot_distance = "100MB"`. One run, with every node on one 4-core VM. Each figure
is the highest of any node, in MiB, sampled every 10 s.

| Bursts | 1-3 | 7-9 | 16-18 | 22-24 |
|---|---|---|---|---|
| Page server disk | 2,149 | 2,149 | 2,155 | 2,155 |
| Log replica disk | 225 | 225 | 225 | 225 |
| Archive | 1,977 | 1,748 | 2,014 | 2,114 |
| Log replica memory | 170 | 171 | 171 | 173 |
| Page server memory | 154 | 156 | 158 | 159 |

Page server memory peaked at 161 MiB of its limit of 185. From 169 MiB on, the [cache shrinks](../design/store/page-server-memory.md#the-shares-of-the-limit).
