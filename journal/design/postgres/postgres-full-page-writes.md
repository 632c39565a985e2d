# Full-page images on demand

## Problem

Page servers need no images, but [stock standbys and backups do](../../bugs/postgres/bug-pgmove-standby-restart-crashes.md). With them on and a
checkpoint every 30 s, pgbench wrote 10,184 bytes a transaction instead of 549, and ran at 2,210 transactions a second instead of 3,070.

## When images are on

| Question | Choice | Rejected |
|---|---|---|
| How long after a consumer leaves? | Until PostgreSQL removes the WAL segment of that time. A stock primary also refuses a standby without a slot from then on, so plain use meets no new refusal. | A timer: too short for a slow start of a standby, or too long at 350 MB/s. |
| Where does a consumer wait? | In the authentication hook of a physical replication connection, and before `pg_create_physical_replication_slot`. The primary turns images on, switches the segment, since streams start at its first byte, and starts a checkpoint, since slots and a read node's backups start at one. | Replication commands have no hook. |
| And `wal_keep_size`? | It counts as a consumer, since its purpose is a standby without a slot. | |
| How does a read node ask? | With a second lease, which outlasts the node by 30 s and shows in `leases list`. | A new replicated field, for one bit. |
| How does a new primary know? | Images that were on stay on, as if a consumer had just left. The first primary after an import or a restore has no such predecessor. | |
| What does an explicit `full_page_writes` mean? | What it means on stock, so existing configurations keep their behavior. | |

## Who switches

`UpdateFullPageWrites` copies a process's own setting to shared memory and logs that, and assumes one caller: the checkpointer, at each reload.

| Option | Verdict |
|---|---|
| A generated configuration file, and SIGHUP | It would apply the user's unfinished edits. |
| `runningBackups` | It forces images, but checkpoints still say that they are off, so PostgreSQL refuses a read node's backup. |
| A hook inside the checkpointer | It runs only during a checkpoint, and must not insert WAL during one kind of them. |
| **The heartbeat worker** | Chosen. The checkpointer's own value stays `on`, so a reload can only turn images on. The worker turns them off once the checkpointer is idle or has begun a checkpoint, and so has logged its change. A first version requested that checkpoint, which made every reload publish a snapshot. |

## Refusal

A physical stream gets no WAL from before images were last turned on. A logical slot and the archive can retain such WAL, and a new
primary may never replay the record of the change, so that position is also in a file that metadata snapshots keep.
PostgreSQL's own checks guard a read node's backup.

A read node streams WAL before it replays it, so its replayed state is not enough: with replay paused, `pg_receivewal` got whole segments
without images and exited with 0. An expired lease leads to the same state. The node's WAL senders therefore follow the record boundaries
of their streams, and refuse the message with the record that turns images off. Waiting for replay before each send would have
stopped the standbys of a paused or delayed node.

A backup without a primary, or at a fixed position, cannot be allowed in WAL without images. Its pages are newer than its checkpoint, which is
the [crash](../../bugs/postgres/bug-pgmove-read-node-backup-crashes-stock.md) that images prevent. It would need a checkpoint that the log lacks.
A node at a fixed position requests no images: it removes no WAL, so one attempt at a backup kept them on until the node stopped.

## Read nodes of 0.2.0

Such a node states no demand and refuses no stream. At first every lease of a 0.2.0 client counted as a consumer. That left a
[node that lost its lease](../../bugs/postgres/bug-old-read-node-gets-wal-without-images.md), or that started while images were off.

| Option | Verdict |
|---|---|
| Images stay on in every cluster that has run 0.2.0 | Nothing durable shows that no such node can return, so they would never go off. |
| The leader refuses its next lease | The node gets the WAL before that reply. |
| Replicas serve it while an old lease exists, and the leader grants no new one | It spares running nodes. But a list of leases is not committed, so the primary could see an end that a change of leader undoes. |
| Replicas look for the record that turns images off | PostgreSQL's WAL parser in the fan-out, only for old programs. |
| **Replicas end the subscriptions of 0.2.0 once the log has a metadata record, and a primary keeps images on until it has committed one** | Chosen. The record precedes any WAL without images in one log, so there is no race. It removed the rule about leases. |

The cost: a read node or another subscriber of 0.2.0 exits when the first upgraded primary takes over. The upgrade order already put them first.

## A wrong test

The first tests looked for `WAL FPI: 0` in a plan. Its inner node always has that line, so they could not see images at all. They now
read the count of the top node, and assert both states.
