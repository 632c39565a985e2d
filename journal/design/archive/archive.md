# Snapshots plus log

## Where the log is replayed

A worker has one received position for all its shards, so it cannot index old log for one shard
while it serves the others. The options were a position for each shard in the store, a second
temporary store, or replay outside the store. The archive crate replays by itself and yields the
exact pages of a position, as a peer does. Rebuild, export and restore are then one function, and
the store needed nothing.

One pass over the log groups the records by shard in a temporary file. Each shard's pages are then
held in memory while its records stream by. The reverse does not work: one hot shard can own several
percent of a terabyte of log. When the pages exceed the memory limit, the highest ids are dropped
and get another pass.

## Snapshots

A snapshot at one position would need a lease, and would hold the whole cluster's horizon for as long
as a paced copy of a shard takes. Instead each block of 32 pages has its own position, and replay
skips the records and truncations that a block already includes.

Snapshots follow the log's rate, so that a pass ends when the next is due, and stop while the lag is
above two thirds of its bound. They were first left outside the replay budget, whose floor of 200 disk
operations a second would have starved them. The budget is now CPU time only, and each snapshot page
is charged an estimated 10 us. Waiting for a positive balance would lose every race against replay,
which runs on the worker itself, so a snapshot charges first and then pauses long enough to stay
within half of the budget. At the budget's floor that is 8 MB/s for each worker. Its effect on
latency was not measured by itself.

## Who uploads

No lock and no control entry: saved log is the same on every replica, so duplicate segments are
harmless. A replica that sees no progress takes over after 3 s for each rank. Parallel uploads can
leave a gap after a crash, so the archive's end is the first gap, not the last segment.

## Failures found

- The outage test renames the archive's directory. A page server recreated it within a second, the
  uploader resumed into the empty directory, and the log was trimmed behind it. An unmounted file
  system would have done the same. Now every write needs the identity object.
- Deleting all log replicas' disks and keeping the archive would have appended a second history to
  the first. Each replica now compares the last archived batch with its own before it trims.

## Not built

Compression of snapshots, a scrub of the archive, and repair of one page from the archive when every
copy is damaged. The last needs the whole log since the shard's snapshot; wiping the server does it.

## Two ways to lose data, found by reading

- A shard's newest snapshot was the one that ended last. If two copies wrote snapshots at once, retention could delete the
  log before the later start, and the slower snapshot, which needs that log, then superseded the other. Snapshots now sort by
  their start.
- `object_store` lists a missing directory as empty. An unmount during a retention pass would have made every pack look
  abandoned, and a write that raced with it created the directory again and counted as archived. Listings, missing objects
  and finished writes now check that the identity file is still there.

## Recovery times of other runs

A run on 20 cores with `--time-scale 0.05` was stopped by its time limit before the restore. Its rebuild took 66.3 s, its
export 26.4 s and its import 5.7 + 16.6 s. Earlier code took 59.1 s, 30.0 s and 6.4 + 19.9 s on 8 busy cores. It restored
in 17.4 + 22.1 s on a separate 32-core VM, against the manual's 32.4 + 17.6 s on 12 cores; the two were not compared on one machine.

## What runs in the background

- **Log.** A follower uploads saved log. If it stops, another replica takes over within seconds.
  Each replica compares the uploads with its own log, and trims only behind those that match. A
  subscription that starts in trimmed log is served from the archive.
- **Snapshots.** A shard's first copy writes one when the log since the last one is as large as the
  database, and at least `min_snapshot_distance`. They take at most a tenth of
  a core, and run no faster than the log or 4 MB/s for each worker, whichever
  is higher. They wait while the apply lag is above 90% of its bound or replay capacity limits writers,
  and during `surgepage override pause-snapshots`.
- **Shard log.** From 64 workers on, snapshots are staggered, and page servers sort each 32 KiB x
  `shard_count` of log by shard. A rebuild then reads only its own records, plus the unsorted end of
  the log. In a smaller cluster it reads the whole log since its snapshots.
- **Retention.** The leader deletes what no position inside `retention`, `history` or a lease needs.
  `retention` counts the time during which the log had a leader, not the wall clock.

The archive levels off below twice the log of one `retention` plus three times the database, or six
times with a shard log. A rebuild needs temporary disk space about as large as its shards.

An S3 request is repeated with a doubled timeout after 15 s without progress; an upload gets 8 s
more for each MiB. Rebuilds, restores and snapshots retry a failing request for five minutes.

## Measured times

One run with a directory archive and every node on one disk, on 12 cores of a 32-core AMD EPYC VM.
The database has 6.0 GB. Every page was compared after the rebuild and after the import, and all
were equal. The run was stopped during the comparison after the restore.

```sh
cargo build --release --bins --example measure_operations
target/release/examples/measure_operations recovery out --at 23s -- \
    workloads/month-end.toml --scale 0.02 --time-scale 0.03 --data-scale 0.002
```

| Step | Seconds |
|---|---|
| Rebuild of both wiped one-worker page servers, with the log trimmed | 64.9 |
| `export` of a mid-burst position | 31.6 |
| `import`, and the first start of two page servers | 6.8 + 16.4 |
| `restore` of that position, and the first start | 32.4 + 17.6 |

With 4,000 workers and 65,536 shards, a rebuild reads 1.32 times its share of the sorted log
(`cargo run --release --example rebuild_reads -- /dev/shm 65536 4000 2`).

## Rules that operators do not need

- Retention deletes only this archive's own objects, and nothing in a pass that cannot read what it keeps. A damaged manifest stops no later snapshot, and expires like any other; restores and rebuilds use an older verified snapshot instead.
- A snapshot whose manifest lacks `is_verified` is from 0.1.x, and may lack pages. The page servers take it again. While the archive has all the log since a verified snapshot, an import or the empty start, restores and rebuilds use that, and retention keeps it.
- Each segment and manifest names the leader that wrote its last position. After a forced recovery, every reader ignores those of lost records. Objects of 0.2.0 or older name none, and count up to the archived log's end at that recovery.
- Under `no_archive`, a server replays an untrimmed log only with `is_imported = false`, or if the log has recorded that it began empty.
- After `archive create`, the replicas upload the log that most of them hold. While a page server is down or behind that, they start at the oldest log of any replica. The new archive ignores a late snapshot of the lost one.
  A server that rebuilds from it cannot answer before its range, even for a lease.
- The scrub runs outside bursts, and pauses for up to a day between passes. `archive range` finds gaps in the log, and reads only the segment of its oldest position.
- The first eight page servers build the index. It also trails under `override pause-snapshots`, or without 64 MiB of spare memory.
