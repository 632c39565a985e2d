# A page at any position: the index, restores and branches

## Problem

Anything older than `history` needed a full restore: 50 s for 6 GB, so about seven hours for 3 TB. The same wait stood before service after the loss of both copies of a shard.
A page at position P is its image in a snapshot, plus its records in up to two snapshot intervals, 6 TB of log. The segments are in log order, so one page cost a scan of all of them.

## The index

A run holds one range of the log, sorted by stripe hash, page and position. That order makes a shard a key range for every shard count. Blocks of 32 KiB are compressed one by one under
a tree of 2,048 pointers for each node, so a run of up to 64 MiB takes a root and one block, and each factor of 2,048 adds one request. Runs have 16 MiB, and merge by 16 up to 1 TiB.
Ranges are aligned, so every builder chooses the same ones. A run's name has the origin of its last segment, and is hidden with it.

A read lists runs and manifests, reads a manifest, and then the roots, directories and blocks of all runs in parallel with the snapshot's block. Manifests now list each block's pages.

| Question | Choice | Rejected |
|---|---|---|
| Hot pages | An image after 128 KiB or 4 ms of records in one run. The builder reads the base with the same reader. | 32 KiB: by a Zipf estimate, five times as many base reads. Images from the stores: those have only 60 s, and the index may trail. |
| File sizes | An entry whenever a run writes a higher block. After a truncation below it, probe 1 and then 32 pages, and then scan. | An exact extent map: it makes each run depend on all earlier ones. |
| Who builds | At first one page server for each level; now [all in rotation](index-speed.md#who-builds). | Rotation with every image: a builder that is ahead would scan the unindexed gap for each base. The log replicas: they would sort during the burst. |
| Where reads fall back | In the client, to a separate endpoint and thread. | In the worker: old clients would gain too, but 100 ms replies would raise the hedge delay and mark copies as suspect. |
| An idle log | An incomplete run, rewritten at most once a minute. | A smaller level: at 100 bytes a second, 4 MiB are still 8,000 segments. |

## Restores, branches and empty disks

An archive's identity can name a source, and a shard without a snapshot is read from there. The copy writes snapshots of the start position, and then `import-complete`.
A restore is that link, with the copy in its page servers. A branch is the link under a pin, and `detach` is the copy.

A worker with an empty store refuses with `not_loaded`, and its archive reader answers from the archive and a subscription to the unarchived log. So the store has no "not loaded" state, and the traps of
a partly loaded store cannot arise. The price is that a requested page is cached, not installed, and that a branch's cache is only in memory. A branch's workers follow the log with no shards, so they report no lag.

A pin keeps one snapshot and the log from there to its position. A new pin and a retention pass each write before they read the other's object. A pass that cannot write `ages` must still delete, or a full store
would stay full, and at first a pin could lose the race with it. It now first deletes the marker `ages-current`, which a successful pass writes. Without the marker, only positions from the last recorded end of the log on are pinned.

### What a restore's writes may depend on

The first design had no pin, because a restore was not to write to its source. With `--no-wait`, the source's retention could then delete the pages below acknowledged writes, and a rule of "a day of retention left" only made that rarer.

| Option | Problem |
|---|---|
| No writes before the copy ends, always | A lost site would be without a primary for hours. |
| Writes to the shards that are copied | PostgreSQL's WAL needs them all. |
| **A branch's pin where one can be had, and otherwise no writes** | Chosen. A pin costs one object in the source. The log's gate stores the refusal with its served epoch, so a replica that restarts in an outage of the archive still refuses. |

The archive is linked first, and the marker `source-pinned` comes last, so every crash leaves a restore that refuses writes. A source that is itself an unpinned restore grants no pin.
A second model deleted the pin of a running restore on a machine that lacked its archive, so `branch delete` now needs `--restore-is-lost` for that. Whoever completes the copy deletes the pin. If that fails, the source only loses space, and `branch list` shows why.

Returning at once by default would let a script of 0.2.0 delete the source before anything is copied. So the nodes can start at once, but the exit still means independence; `--no-wait` only moves the exit.
A pin in a bucket's replica does not reach the original's retention, so the runbook stops the replication of deletions.

## Measured

`cargo run --release --example measure_archive -- DIR` uses SeaweedFS with 20 ms added to each request. These are three runs in memory, on busy 2.1 GHz Xeon CPUs.

| Step | Result |
|---|---|
| An old read with empty caches, p99, after 0.1 and 1 GB of log | 153-167 and 209-252 ms |
| `branch create` or `restore` to the first page, for 0.3 and 15 GB | 2.1-2.4 and 2.4-3.3 s |
| The first page after every server is wiped | 0.4-0.5 s |
| Either command with `--at` to a PostgreSQL query | 7-9 s on idle CPUs, else 8-12 s |
| [A load by four workers](loading.md), without log and with half as much log as pages | 1,050 and 400 MB/s |
| [Uploads](slow-requests.md) of 700 MB/s for 9 s, with 50 ms and stalled requests | At most 4.2 s behind |

### Three runs of each line

These are from a build without LTO, on 20 CPUs that other work kept at a load average of 60 to 130. Every page and query result was checked.

| Step | Runs |
|---|---|
| `branch create` to the first page, 0.3 and 15 GB, s | 2.1, 2.2, 2.2; 2.6, 2.6, 2.4 |
| `restore`, the same | 2.4, 2.4, 2.4; 2.9, 2.7, 3.3 |
| `branch create --at` to a PostgreSQL query, 0.3 and 1.6 GB, s | 11.5, 12.4, 9.0; 9.2, 9.7, 11.2 |
| `restore --at`, the same | 10.6, 7.9, 8.8; 12.4, 9.7, 10.8 |
| 200 old reads with empty caches after 0.1 and 1 GB of log, p99, ms | 166, 153, 167; 225, 209, 252 |
| Their p50 | 135, 130, 136; 166, 161, 169 |
| The first page after a wipe, s | 0.39 to 0.52 |

Ten times the log adds 32 ms to the median, which is between one and two requests. Half of the PostgreSQL runs miss their 10 s on this busy machine.
On six idle CPUs, with 0.3 GB, a branch took 8.6, 8.3 and 8.4 s, and a restore 6.6, 6.6 and 6.5 s. PostgreSQL was not run with 15 GB.

Each runbook was followed with PostgreSQL, TLS and an S3 source, and gave the expected rows. For the lost site, the nodes ran as processes instead of units, from a copy of the archive.
The first query came after 6.9 s, and only a row from just before the loss was missing.

A command's time is its chain of requests: about 170 in series for PostgreSQL at a time. Overlapping the independent ones took `branch create` from 1.85 to 1.2 s, and with PostgreSQL from 4.1-4.3 to 3.8 s.
Three replicas claimed a new archive at once, and SeaweedFS delayed one of the conflicting writes by 2 s; followers now wait 100 ms. Together that took a branch's first query from 11.1 to 9.0 s, in one run each.
A wrong step: the check of the source ran beside that of the position without being cancelled, and listed log directories up to position 2^64.

Computed for 3 TB and seven days, 24 TB of log: about 70 runs, of which a read needs up to 50, with three requests each and 2 MB in all. `restore` lists 37,000 manifests in 37 serial requests, reads 4,096 of them
(1.3 GB; 15 GB took 6.6 MB), and lists up to 6,000 log directories. That is well over 5 s. PostgreSQL also copies and replays the WAL since its last checkpoint, up to 1.2 GB at 40 MB/s.

### The reference run

Three runs of a release build, with all files in memory, a directory archive and a busy host. The first two had 1.7% and 2.0% of steal, so their latency is void. The first missed in 25 of 156 windows. The second held, with a read p99 of
2.2 ms in the burst, beside 2,774 old reads (p99 22 ms with the command's start, contents unchecked).

In the second run's burst, the index's thread took 20.2 CPU seconds beside 83.7 for the rest of the two servers: 24%. The third paused `bench` until the preload was indexed, and took 19%, against a goal of 5%.
The throttle compared the log with twice the last hour's mean rate, and the preload had raised that mean above the burst.

| Rule for a burst | Problem |
|---|---|
| Twice a mean with a shorter memory, or twice the lowest recent rate | Normal load after a pause would count as a burst, and leave 30 minutes unindexed. |
| Twice the last hour's median | A bulk load of over 30 minutes still hides the burst. |
| Always 3% while the workers are busy | Westmark's reads never stop, and its normal log needs about 10%. |
| Trail by at most 30 minutes | A steady load would always be up to 30 minutes behind, and a long bulk load would use up the allowance. |
| Above the rate that fills `max_apply_lag` in 30 minutes | A steady load above it would never be indexed. |
| **That rate, and twice the lowest five-minute mean of the last 30 minutes** | Chosen. No bulk load raises a minimum, and a pause lowers the threshold only to 58 MB/s. A restart in mid-burst is now throttled too. |

A steady rate above the first threshold is throttled for 30 minutes after a start or a long pause. Pulses above it leave the index only the time between them.
`bench` scales the bound down by more than the rate, so its normal phase is throttled too.

With 0.9 GB of pages in memory and the same rates, records and bound (`--data-scale 0.0003 --max-apply-lag 700GB`), on six idle CPUs, the index's thread took 1.7 CPU seconds of the servers' 73.5 in the burst: 2.4%.
With the threads that do a directory archive's file I/O, snapshots included, it was 3.7%. The run held.

### Memory of a read

A read sorted up to three groups of unindexed segments at once, at 56 bytes for each record beside the log itself, and copied each page's whole chain. Reading 32 pages behind 39 MB of 26-byte records took a server 83 MB past a limit of 55 MB.
Charging that memory would only have refused the read. Now the batches stay in log order, with a sorted list of the pages and files in each, and a read applies the records of the matching batches in place, oldest segment first.
The peak is 40 MB (44 to 47 in the development profile), and 45 MB behind 120 MB of incompressible log. The price is that each read parses the batches that hold its page again. A small server downloads one segment at a time, and a large one four.

The index's builder sorts only its own window of those batches, so the sorter no longer restarts its highest blocks at each 16 MiB.

### A month's bill

Extrapolated for 104 TB of log, 3 TB of pages, seven days and 8 servers, at assumed prices: $23 for each of the first 50 TB and then $22, $5 for a million writes or listings, and $0.40 for a million reads.
The log's requests are from one run each, at 38 and 40 MB/s: 833 writes or listings and 656 reads for each GB in 0.2.0, and 615 and 506 now, with 50 ms for each request.
Most are polls, so they follow time: a run at 21 MB/s with 20 ms had 28 charged writes a second against 25, and the table takes 28. An earlier table scaled that run by bytes, and overstated them by $340.
The throttle changes when the index is written, not how often.

| Dollars | 0.2.0 | Now, if data halves | Now, if incompressible |
|---|---|---|---|
| Storage: 24 TB of log, 30 of snapshots, and 24 of index | 1,240 | 900 | 1,770 |
| The log's requests | 460 | 390 | 390 |
| Snapshots and the scrub | 140 | 160 | 160 |
| The index, written 4.1 times | 0 | 380 | 760 |
| Total | 1,840 | 1,830 | 3,080 |

Four fifths of the log's charged writes are listings, by which the three replicas check the owner and each other's uploads.

## Failures found

- Log that is sorted in memory starts its highest blocks again where a run can start, and the reader took only the last one. A file's size was one too low.
- `too_old` from one copy lost to the other copy's connection error, so a file's size failed. A round also waited for a paused copy. Both now continue in the archive.
- The scrub took the first gap for the end of a short log, and missed a lost segment. It now gets the end from the leader.

A second model tested it on processes with directory archives, against a byte-exact model of pages and file sizes. It found no wrong answer in about 90,000 pages, across truncations, retention, kills, wipes, forced recoveries,
shard moves, three generations of branches, and `--no-wait` restores of the three releases' archives. It found these:

- A read gave up after eight unusable runs, with `corrupt`. It now continues as long as each attempt excludes another run.
- The archive of 0.1.0 has no owner, so it looked unused, and got a pin that its replicas would ignore.
- A wiped server answered `too_old` for the current position, if the archive lacked a base for that read. That is now `unavailable`, and the retry starts the tail again.
- `archive create` on an attached branch forgot the parent, so the branch took writes that no shard could load. The first refusal relied on `defers_to_archive`, so it missed page servers
  that already had the new URL, and an incomplete `--no-wait` restore. With `is_imported`, the command now needs a complete copy of every shard, by the check of `log force-recover`.
  Page servers that restart with the new URL get no shard map from the log, so it then takes their stored one. The cost: such a cluster's page servers must run.
- With the parent's archive unmounted, a branch answered `corrupt`, and suggested `archive create`.
- A PostgreSQL branch had its parent's subscriptions enabled. The catalog is in the pages, so `branch create` sets `max_logical_replication_workers = 0` instead.

### Three generations under faults

`archive::generations` runs a parent, its branch and that branch's branch as processes, with 64, 5 and 23 shards and a retention of 3 s. Each takes its own writes and truncations through six faults: a page server or the log's leader is killed or paused,
both page servers are wiped, or every node is killed. The checker compares every page, and a model the file sizes. The child is then detached and expires its own log. Deleting the grandchild leaves no file in its archive, and no pinned object in the child's.
25 seeds passed, at a load average of 40 to 110. It found no bug.

| Neon's bug | Test |
|---|---|
| Collection ignored stopped branches (#9308) | `generations`: both branches are down while a restarted parent expires their position. |
| A stale object removed a live pin (#9791) | `repeated_creation_of_an_expired_branch_keeps_its_pin`, `deleting_a_branch_frees_its_space_and_keeps_the_pin_of_another` |
| The parent was read at the branch's position (#7412) | `generations`, `three_generations_stay_exact_through_retention_and_detaching` |
| A branch opened before its parent reached the position (#4170) | `generations`: each branch is made at the unarchived end of the log, and starts while its parent is killed. |
| Two cutoffs (#10052); a read raced compaction (#10543) | `generations` reads at the retention's start during passes; `reader_outlives_merges_and_retention` |
| Inherited slots (#5898, #11073) | `branch_neither_consumes_nor_drops_the_slot_of_its_parents_subscription`, and the same for a restore |

## What remains

1. **The index's cost:** see [index-speed.md](index-speed.md#what-remains).
2. **Large archives.** List manifests from the newest known name on, and put their page lists in a block of their own. `check_sources` should take the index's word for the log that it holds.
   One server merges a 1 TiB run, which a restart repeats.
3. **Loading** from the runs: see [loading.md](loading.md).
4. **Branches.** Keep the cache on disk, and roll cached pages forward when the archived end moves. `branch create` at the end of the log waits up to `upload_interval`.
5. **Stale pins** of a crashed `branch create` or `restore` stay until `branch delete ID`. The log should record the source, so that `archive create` need not ask the page servers of an independent cluster.
   `dev up` on a cancelled restore times out without naming the cause.
6. A damaged source object keeps its whole shard from loading. Its pages could get error markers instead.
7. Metrics for the unindexed log and for reads from the archive.
