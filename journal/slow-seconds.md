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
