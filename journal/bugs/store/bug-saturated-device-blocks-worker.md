# A saturated device stopped the reads of cached pages

- **Found by:** a model tracing [an overrun](../../design/control/overrun-control.md).
- **Symptom:** with 128 reads in the queue of a stalled loop device, a read of a cached page got no answer in 10 s.
- **Cause:** `io_uring_enter` submits direct I/O in the caller's thread, and sleeps there while the device has no free tag.
- **Fix:** from 16 operations in flight, or after a read that took 5 ms, entries have `IOSQE_ASYNC`, so the kernel's threads wait instead.
- **Limit:** a worker can still block if other workers or processes take the last tag before any of its own reads has been slow. Only
  `IOSQE_ASYNC` on every entry would prevent that, at the price of a thread switch for each read.
- **Test:** `kernel_threads_submit_to_a_device_that_may_be_saturated`, for the choice of the flag. A device with tags needs root, so the effect was
  checked with a loop device over FUSE.
- **Cost:** a thread switch for each operation beyond the 16th. It was not measured.
