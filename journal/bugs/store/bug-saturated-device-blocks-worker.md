# A saturated device stopped the reads of cached pages

- **Found by:** a model tracing [an overrun](../../design/control/overrun-control.md).
- **Symptom:** with 128 reads in the queue of a stalled loop device, a read of a cached page got no answer in 10 s.
- **Cause:** `io_uring_enter` submits direct I/O in the caller's thread, and sleeps there while the device has no free tag.
- **First fix:** from 16 operations in flight, or after a read that took 5 ms, entries have `IOSQE_ASYNC`, so the kernel's threads wait instead.
  A worker still blocked if another process had filled the queue of a stalled device before any of its own reads was slow.
- **Fix:** the worker submits by itself only if the device has finished a transfer that started in the last 2 ms. `EAGAIN` and `EINTR`, which
  stopped the server on a write, are retried.
- **Limit:** a queue that goes from short to full within 2 ms can still hold a worker until the device finishes a request. So can freeing
  space on a disk that is over 95% full.
- **Test:** `caller_submits_only_while_the_device_is_known_to_respond` and `part_that_fails_with_eagain_or_eintr_is_repeated`. A device with tags
  needs root, so the effect was checked with a loop device over FUSE.

## Why not `IOSQE_ASYNC` on every entry

A C loop that never sleeps, pinned to one CPU, read 10,000 pages a second. These are single runs on a busy VM.

| Submission | us for each read, alone | In batches of 8 | p99 in batches, ms |
|---|--:|--:|--:|
| Direct | 22 | 7.6 | 0.3-0.4 |
| Kernel threads | 22-25 | 9-10 | 4.4-5.1 |
| Kernel threads on the same CPU, and `sched_yield` | 29 | 10.4 | 0.3-0.9 |

The kernel's thread wakes on the caller's CPU, and now and then waits for the next 4 ms tick. That also hit the first fix whenever 16 operations were
in flight, so a pinned worker now yields after such a submission. An unpinned one would yield to any other process, so only direct submission
has a short tail everywhere.
