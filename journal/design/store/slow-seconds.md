# Slow seconds on a real disk

## Problem

Month-end on pgbench's WAL had 14 slow seconds, 20 to 33, just after the burst starts and while the files grow fastest. The native
reference run and overload.toml also had a few. We recorded one block request in eight, every `fallocate`, io_uring's hand-offs to
kernel threads, the workers' page faults and long scheduler slices with `perf`, and lined them up with the report's seconds.

## Wrong guesses

| Suspect | Evidence against it |
|---|---|
| The disk's read rate | Seconds with 55,000 reads had a device p99 under 1 ms. |
| `fallocate` holds the inode's lock | It takes under 1 ms, about five times a second. It sends about 25 of 27,000 reads a second to kernel threads. |
| First writes to new extents | With the burst moved to second 60, the files grew as fast, and the burst had no slow second. |
| First touch of memory | Most slow seconds had under 100 page faults, and fast ones had up to 2,400. |

## Causes

| Cause | Evidence |
|---|---|
| A new VM's disk stalls after its first bulk load. | In seconds 20 to 36, the time from issue to completion had a p99 of 5 to 9 ms. With the burst moved, the stalls stayed in seconds 1 to 30, at 6,000 reads a second. The next run on that VM had none, and held. |
| The disk has other episodes of 2 to 11 s. | Reads, writes and flushes all slow down together, with no discard and no growth. A Python loop of direct reads, beside 220 MB/s of writes, spent up to 20 to 144 ms of a second in such stalls on five small VMs. |
| Other programs on the shared VM | One `cp` queued 4 MiB writes behind a 31 MB discard, and one read-ahead held the device for 60 ms. Each made one slow second. |
| The host stops virtual CPUs. | While another benchmark allocated memory, a worker, a client and a log replica all lost the same 7 ms. |
| Our own discards | They raise p99 to 2.5 ms. See `disk-scheduling.md`. |

We suppose that the first two are the host's write-back, but cannot see the host. Both copies share the one device in these runs, so
a hedged read cannot avoid it.

## Unexplained

On one idle VM, overload.toml stalled for 30 to 120 ms every 5.0 s with a fast device, and month-end did so once. It did not recur in
three other overload runs, of which two had no slow second. The last five month-end runs on the shared VM had 9 to 69 slow seconds and were
not traced. In the same period a run on tmpfs had a p99 of 2.7 ms, and minutes later the same program had 0.95 ms.

## Scattered writes

"The disk has other episodes" above was mostly our own doing. In block traces of six runs on two idle 32-core VMs, nearly every slow second
had device stalls of about 5 ms, tens of times a second, for reads, writes and flushes alike. Those in mid-run began 10 to 30 s after the image
file stopped growing and writes went to single free slots: near second 45 with `restart.toml`, and near 105 with long history or in
2a70dea, which always keeps 50% of spare slots. Runs with few images had none. We suppose that the host writes back its cache.

| Option | Verdict |
|---|---|
| Copy live images out of emptier extents | Not built. An estimated 1.8 times the bytes, and CPU that the full rate lacks. |
| Rewrite whole stripes | Not built. A quarter of the pages are pending, so four times the images. |
| **Spare slots up to 100%, from a device that is 10% busy** | Chosen. Before, they began at 40% busy, but a cache hides the cost. Both copies grow to 22.5 GB instead of 18, for 12 GB of pages. |
| **Separate extents for pages with three or more records** | Chosen for leases, under which spare slots are capped at 0.8 bytes for each log byte. Its gain was not measured apart. |

One run each, with the reference run's options. They did not alternate, and the controller also changed in between.

| Run | Writes in the burst, before; after | Slow seconds before | After |
|---|---|---|---|
| `restart.toml` | 796,000; 137,000 | 63 (void), 42; 2a70dea 37 | 0 |
| `read-after-write.toml` | 446,000; 125,000 | 35 | 13, 1 |
| `pulse.toml`, first phase | 405,000; 115,000 | 24 | 50, 0 |
| `lease.toml` | 392,000; 243,000 | 31 | 2, with host stalls of 12 and 20 ms |

History under the lease rose from 1.34 to 1.75 bytes for each log byte. A file that has reached its spare share fills holes again, in longer
runs. That state was not measured on a disk.

The 13 and the 50 are consecutive runs on one VM, and are not explained. The disk was fast and steal under 0.05%, but both workers waited for the CPU in the same
seconds, and the generator was late too. That VM's next runs had 6 to 26% of steal.

Other findings:

- A probe with one request at a time attributes over 95% of an episode's stalls to writes and syncs. Reads only queue behind them.
- That probe did not reproduce the episodes with 8,000 scattered writes a second on two 8-core VMs. It was not tried on the large ones.
- Two runs began with up to 13 s of stalls, after the previous run's deletion and the preload. `bench` now waits for them to end.
- `pulse.toml`'s pushback came from the limit on replay capacity, not the saturation guard. After a stall it lasted 9 s, while the lag fell to 1%.
- A restarted server replayed up to ten times as much as its peer, apparently taking its catch-up rate for a burst.
- `pin_workers` gave a worker the CPU with the disk's interrupts. That worker was about ten points busier than the other.
- Wrong guess: other tenants. The onset's second repeated from VM to VM.
