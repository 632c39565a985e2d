# Old WAL and slots on a node that starts empty

## Problem

A node wrote only the WAL from its checkpoint on, into full-size files. `pg_receivewal` resumes at a segment start, so it
replaced good WAL with zeros. Slots were lost, and the read nodes' xmin was applied late, through a slot that might not be free.

## Old segments

| Option | Result |
|---|---|
| Download everything before starting | Failover time grows with the slowest slot. Not built. |
| Sparse files, filled by a `pread` hook | `pg_waldump` and `cp` still see zeros. Not built. |
| Whole files that appear by rename | Chosen. A file is absent or true. |

The node waits for 1 GiB of them, restores the rest in the background, and fetches one at once when `open` fails in PostgreSQL.
The library reports what to retain from PostgreSQL's own variables, so caps, invalidation and reloads need no second
implementation.

## The flush position is not the saved position

PostgreSQL syncs at each segment end, usually inside a record, and the log saves only whole records. A receiver would complete a
segment whose tail the next primary overwrites. A `pread` hook cannot prevent that, because WAL senders also read WAL buffers.
Saving partial records would change the log's format. So the library wraps the send method, and flushes the rest of the record
first.

## Promotion

Mirroring slots on read nodes would make each of them keep the slowest consumer's WAL, so a node loads them only when it is
promoted. That needed three things, all found by reading PostgreSQL's source:

- `StartupReplicationSlots` deletes the files of live temporary slots, so the library creates each slot itself.
- WAL senders reject any segment that a restartpoint has removed, even once it is back. The library resets that private counter,
  and checks its offset at start.
- A restartpoint without logical slots deletes rewrite mappings and decoding snapshots. Without the latter, decoding silently
  skips transactions.

A read node has no identity in the cluster, so nothing could keep WAL and catalog rows for its own slots while it is down. It
refuses persistent ones.

## The read nodes' xmin

Reserving a slot by raising `max_replication_slots` makes `SHOW` and `pg_replication_slots` differ from stock. The heartbeat worker
instead advertises the xmin as its own, and recovery ends only after that.

That first failed after promotions only. `ReplicationSlotRelease` in the startup process or the checkpointer overwrites the flags
at index 0 of the process array, which cleared the worker's `PROC_AFFECTS_ALL_HORIZONS`. The library gives both an unused index.

## Tests

The pin, the send hook and the retention of mappings were each removed to see a test fail. The first retention test still passed without the pin, because page snapshots kept
the log; it now waits for newer ones. Three random failovers also pass without the send hook, so a separate test pauses the
processes that would flush the record.
