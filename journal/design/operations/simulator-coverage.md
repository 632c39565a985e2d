# What the simulator covers

The faults that it injects, and its check of each promise.

## The simulator

```sh
cargo run --release -p surgepage-simulator --example simulate -- --seeds 10000
cargo run -p surgepage-simulator --example simulate -- --first-seed 57 --trace
```

It steps the shipped log replica and its storage, pushback, the planner, the whole worker, and the client's choice of copies,
hedging and writer window. A run is a function of its seed: a failure prints the seed, and `--trace` replays it with its
faults and the workers' logs. Each seed draws a cluster and a mix of faults, injects them under load, and heals everything
but the page servers' bad sectors and small limits.
It then requires progress, also while one page server is paused or down.

| Part | Faults |
|---|---|
| Network | Loss, duplication, reordering, long delays, one-way and two-way partitions. |
| Clocks | Each machine runs at 0.7 to 1.3 times real speed. |
| Log replicas | Crash, power loss, pause, slow link, partition from writers or page servers, slow or full disk, I/O errors, deleted or cut file, wipe, rollback, bit rot, forced recovery. |
| Page servers | Crash, power loss, pause, stalled or full disk, reordered I/O, failed reads, scarce memory, wipe, rollback, bit rot, shard moves. |

| Promise | Check |
|---|---|
| No saved record is lost | No committed entry changes. The log is not trimmed past a checkpoint. A store restarts at its reported checkpoint, with its reported shards. A batch that a writer reports as failed is not saved. Every page reads back from every copy at the end. |
| Pages are exact | Every records frame, page, page list and file size equals a replay of the saved log. |
| No stale page | A read past the received position is refused. A retained or leased position is not. |
| Bounded lag | Some copy of each shard is within `max_apply_lag`, and no worker indexes beyond it. |

The simulator does not run socket and thread code, the archive, or the client's discovery and retry pacing. Tests
with real processes cover those.

### Planted bugs

`crates/protocol/src/planted_bug.rs` lists 21 deliberate bugs, such as acknowledging before the
sync, serving uncommitted log, trimming early and keeping a lost log's saved position. A
test activates each one and requires a failing seed. They compile only with debug assertions, so a
release build has none.

## Moves and failover

In 100 of every 440 seeds, one log replica also moves between hosts, and in 40 only a deposed leader's log survives.

With `--moves`, a seed instead moves, copies and replaces log replicas, with an archive that fails, is lost and writes late. It checks that
no position is acknowledged twice in an epoch, and that the log and the archive keep every acknowledged append.

With `--failover`, the replicas elect a primary among modeled compute nodes. It checks that each fence names its predecessor, and that no fault of the log replaces a healthy primary.
