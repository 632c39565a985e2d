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

**Leases.** A byte cap cannot predict memory or disk use, which depend on the versions for each record. The leader
instead reads the limits that workers already report, so 0.1.0 workers are covered too. It ends leases at 30% free memory,
where throttling starts at 25%. A worker that is catching up counts only at zero, since its backlog passes.
