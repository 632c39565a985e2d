# A model's test of the commit path, skipped records and hint bits

The tester wrote none of [the commit path](../design/postgres/postgres-commit-path.md), [skipped runs](../design/postgres/postgres-skipped-records.md) or `hint_bits.rs`.
It read them against its knowledge of `XLogWrite`, and found no fault. It did not read `read_ahead.rs`.

It then ran 34 rounds on real processes, with 1 MiB segments, 2 MB of shared buffers, `wal_buffers` from 32 kB to 1 MB, and with and without a page cache.
Ten clients made transfers and aborted 15% of them. Two more ran bulk inserts, segment switches, records of up to 1.5 MB, vacuums, checkpoints and asynchronous deletes.
Observers on the primary and on a read node recorded the visible commits and summed the balances.

Each round killed the primary, in most rounds while all log replicas were paused; some then killed those too. The read node was promoted, or a new primary started.
All 182,768 acknowledged commits and every observed one survived. No aborted row appeared, all 460 sums were right, and `amcheck` passed.

## Appends that wait in their connections

From reading `append_queue.rs` only: each connection keeps its order, so nothing can be lost. A lead: a request behind a waiting append waits too, so a writer's
renewal is delayed while the followers are slow.
