# A full page-server disk, and leases that exhaust a resource

**Problem.** Writes stayed at zero after the lease that had filled a disk was released. There were three cycles:

1. Only a commit frees space, and it waits for every earlier write, including those that the disk refused.
2. The horizon came only in records frames, which wait for the disk or for memory.
3. Files never shrank. Free image slots counted as free space, but the journal could not use them.

**Choice.** Writers, ingest and transfers stop at 16 MiB free for each worker, and replay at a quarter of that. An unnamed
16 MiB file is closed when a write is refused. Progress replies carry the horizon. In the last 5% of the disk, workers
punch holes in free ranges for 2 ms in each tick, and replay what is behind the horizon. Punching runs on the worker's
thread, because the store may reuse a range at any time.

Not built: cancelling refused writes, which needs a rollback of the catalog; and shortening `history`, which would turn
slow writes into failed reads.

**Leases.** A byte cap cannot predict memory or disk use, which depend on the versions for each record. A worker
instead reports a scarce resource at 30% free memory, where throttling starts at 25%, and the leader ends the oldest leases.

**Wrong guess.** The first version derived the shortage from the reported memory limit. That limit also covers pending
records, so a backlog ended a lease while pinned memory was at 32%.

**Measured** once each, on a busy machine, with 20 MB/s offered, `history = "5s"` and a lease: on a 256 MiB tmpfs, and on a
400 MiB ext4 image with two workers, the disk filled again and again for 44 s, and writes resumed each time.

**A fourth cycle: compaction.** A loop of the tests with full disks stopped writes for good in 17 of 52 runs. Compaction
writes the buffered records to runs before it frees the journal, and a shortage starts a whole cycle. That used up the margin
and the reserve. Now a shortage starts a cycle only if those records fit in half of the free space, and otherwise compaction
stops with the writers until replay and expiry have removed them. Then 110 of 110 runs passed. Counting the buffered records as
used space was rejected: it would take up to 1 GiB of capacity from each worker.

One more stall followed on an overloaded machine, with a refused write of images. Eviction and queued urgent replay kept writing
after replay had stopped. They now stop with it, and unfinished writes and up to 32 MiB of pending images count as used. Then 200 of
200 runs passed, but that stall was too rare to prove its cause.

**Another wrong guess.** A stall after another process had filled the disk looked like a journal that was never compacted. In
fact the store held 300 KB: the shortage had ended the lease, and the test's filler had taken the freed space.
