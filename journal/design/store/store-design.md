# The design of the page store

Each worker has one store, a state machine without I/O or clocks in `crates/store`. [Grouped records](grouped-records.md) says why
it replaced [version 1](page-store.md).

## A page

- A **version** is an 8 KiB image on disk, stamped with its position. It can instead say that the
  page is absent, that a record failed in redo, or that stored data was damaged.
- A page's newest pending records are side by side in a **buffer** in memory.
- A **run** is consecutive records of one page on disk. Runs hold history, and pending records that
  have been checkpointed or have left memory.

The index has the checksum of every image and run, so a lost or misdirected write is detected like
bit rot. A read at position P takes the newest version at or before P, or a cached state after it,
and applies the records up to P. Replay turns pending records into a new version. A record that
holds a whole page usually becomes a version when it is indexed.

## What bounds a read

A read issues all its disk reads at once, so it waits for one round trip at most.

| Cost | Bound | Mechanism |
|---|---|---|
| Redo | Twice the chain limit of 250 us. A record counts its nominal redo time, 600 ns, and 4 ns for each byte. | A longer chain is replayed once, and its readers share that replay. It leaves a version after each such length, so old positions are as cheap as new ones. |
| Images | 1 | The index names the image's slot. |
| Runs of pending records | 0 while the backlog fits in memory, 2 beyond it, and 8 after restarts | A page that would get another run is replayed instead. |
| Runs of history | 8 | Replay keeps the previous version where a read would need more. |

The exception is the first read of a long chain that was truncated before its replay. It applies the chain up to its position, and leaves versions on the way.

## Memory

| Use | Size |
|---|---|
| Index | About 16 bytes for each page, allocated in stripes of 32 consecutive blocks. A one-page file takes 260, and a file of 2 to 32 pages 620. |
| A page with pending records or history | About 130 bytes, and 50 more for each further version. After a restart, 24 for most pending pages until they are used. |
| I/O buffers | 24 MiB |
| The unused part of the index's [huge pages](page-faults.md#huge-pages-for-the-page-table) | Up to 22 MiB, while the cache is large |
| Hints for [neighbor replay](neighbor-replay.md) | 4 bytes for each image slot, up to 1/128 of the limit |
| Pending records | Up to 65% of the rest. Below 20%, a buffer has room for its expected length. A replayed record leaves memory at once. |
| Page cache | Whatever is left |

Beyond that share, the largest buffers are evicted: by replay if their records are as large as an
image, and otherwise to a run. A new page that has been filled gets its image early, since that
needs no disk read. Pushback keeps the rest within the limit.

A full cache admits a page on its second miss, so a scan does not evict anything.

## Files

Every offset and length is a multiple of 4,096 bytes.

| File | Contents | Format |
|---|---|---|
| `images` | Page images in 8 KiB slots, which [compressed ones](fewer-disk-bytes.md) share. No live image is overwritten or moved. Free slots make writes longer, so a burst can double the file while the disk is under 90% full. | Raw pages, or [`compressed_image.rs`](../../../crates/store/src/storage/compressed_image.rs) |
| `runs` | Runs, in reusable 2 MiB segments. | [`record.rs`](../../../crates/store/src/record.rs) |
| `journal.2` | Recent records and index changes, and compaction's copy of the index. Only a restart reads it. | [`journal.rs`](../../../crates/store/src/storage/journal.rs) |
| `manifest` | The last commit. Two alternating slots, each with two copies. | [`manifest.rs`](../../../crates/store/src/storage/manifest.rs) |

The format version is 5, which adds fixed-layout journal entries to version 4's compressed images. It checks images and runs with 32 bits of XXH3, and also accepts the CRC-32C of
versions 1 and 2, so a store of versions 2 to 4 opens unchanged. A store of version 1 is migrated when its server starts: images stay in
place, and retained records are copied to runs, which needs free space of their size. It reads the
old records once for each half of the memory limit that they fill, so drain the backlog and release
old leases first. An interrupted migration starts again. A store with a newer version is refused and left as it is.

## Commit and restart

A commit waits for the outstanding writes, syncs the files, and then writes and syncs the manifest. It
advances the checkpointed and applied positions. Space is reused only after a commit has stopped
naming it, so every crash returns to the last commit.

**Journal compaction** is a continuous sweep that writes each page's buffer to a run, and its index
entry to the journal. A restart reads the journal of one cycle: the index, and at most 1 GiB or the index's
size besides. Older pending records stay in their runs.

## Reclaiming space

The log leader replicates a **horizon**: the older of `history` ago and the oldest lease. A page keeps
its version at the horizon, its later records, its latest version, and the versions in between that
the bounds on a read need. Any other version is freed once its successor is durable. Files reuse freed
space, and give it back only when the disk is nearly full.

A truncation of one file or of a range, or the drop of a shard, takes effect at once. Its pages are removed
in steps, or earlier when they are used.

## Limits

- A worker holds up to 2^32 pages and 16 TiB of images. It compresses no more once its image file has 4 TiB.
- A truncation of a range of files takes one step if it follows a page record, or a truncation that keeps blocks, at the same position.
- Damage to the journal makes the store unreadable as a whole, and it is rebuilt. So does an outdated
  or foreign file, or damage to the newest run. Any other damage affects single pages.

## Data directory

| Path | Contents |
|---|---|
| `identity.toml` | The format version, the cluster and the node. Another cluster's or node's directory is refused. |
| `server.toml` | `record_format`, `shard_count` and `worker_count`, which cannot change, and the newest shard map version. |
| `shard-map.toml` | The newest shard map, from which a [forced recovery](../../../docs/runbooks.md#forced-recovery) of the log continues. |
| `lineage-N.toml` | The [lineage](../../../docs/architecture.md#epochs) of the log that worker N follows. |
| `worker-N/` | One worker's store. |

A server refuses to start if `identity.toml` or `server.toml` is missing, damaged or another node's, or if a store is another worker's. Empty its directory to rebuild it.
It repairs the other TOML files. A store that release 0.1.0 wrote last names no owner, so it is trusted, and it needs its lineage file.
A running server locks the directory. `inspect` reads a stopped server's files and derives the applied position from the records that are still pending:

```sh
surgepage inspect cluster/page-server-0 --json
```
