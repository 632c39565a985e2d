# A worker core that the simulator steps

Source selection, readiness, shard loading and read queues were tokio tasks that shared one `Worker` through closures. The simulator
had a substitute with other rules, and its P4 assertion repeated the substitute's own loop condition.

## Choices

| Question | Chosen | Not built, and why |
|---|---|---|
| Replies, disk requests, quanta | The traits `ReplySink` and `Host`, called during a turn | Output values: a page would be copied once more, and a quantum needs the clock between steps. |
| Peers, archive, lineage file, reports | `Call` values, each with one result | Async code on a private executor: the state would be hidden in futures. |
| Time | `Instant` as an opaque value; clippy forbids `Instant::now` in the crate | `Duration`, as in `log`: its subtraction panics where the moved code relies on saturation. |
| Indexing | During `handle_log_event`, with the remainder in later turns | Only in turns: a queued frame holds the socket's receive buffer. |

## CPU

Busy CPU of the page servers, 7a9bc9a against f4b3910, in 10 s phases on an 8-core VM. Steal of up to 47% dominated eight alternating
runs. So both builds then ran at the same time, six times, each on half of the cores and with the halves exchanged.

| Load on one worker | Alternating: ratio of medians | Side by side: mean ratio (range) |
|---|---|---|
| 20,000 reads a second | 1.08 | 1.022 (0.990-1.058) |
| 60 MB/s of log; 30 side by side | 0.93 | 0.998 (0.956-1.036) |
| 11,000 reads a second and half of that log | 1.04 | 1.014 (1.003-1.040) |

## One batch over 600,000 pages

15.6 MB, one worker, a busy machine, single runs. The old binary is a release build, and the new one a test build.

| `memory_limit` | Before: peak, wait for the batch's end | Steps of 32 KiB, one for each commit past the limit | The same, at the speed of replay while in sync |
|---|---|---|---|
| 256 MiB | 197 MB, 0.5 s | 193 MB, 0.9 s | |
| 160-192 MiB | 160 MB, 10.8 s | 162 MB, 35 s | 162 MB, 7 s |
| 128 MiB | 161 MB, 14.5 s | 135 MB, over 60 s | 162 MB, 6.5 s |

Wrong guess: that one large frame caused the excess. The log already cuts frames at 256 KiB. The memory is the retained history of
600,000 changed pages, which cannot be evicted. Steps bound the stall, but below about 160 MB either the limit or the reads must give
way. The reads do: see ../../bugs/store/bug-history-large-batch-exceeds-memory-limit.md.

## What the simulator found

| Fault | Fix |
|---|---|
| No archive, new cluster: two late servers copy some shards, skip the log's start, and can never create the shards that they share. | Replay the log until it may be trimmed. |
| No archive: a move copies a damaged page, although another copy has it intact and may then be dropped. | Copy damage only if no intact peer is left. |
| Shards from the archive count as loaded, but a restart drops them because their commit has no origin. | Commit again after the subscription. |
| The survivor of a forced recovery keeps entries that a later leader had replaced, and a client of the old epoch reads them. | A worker answers only its own epoch. |
| A server answers one earlier request and then pauses. Without hedge budget, the read waits for its timeout. | Silence counts from the last reply. |
| A power loss in a store's first commit leaves a short manifest, which counts as damage. | Create the file at its full length. |

A read that waited for its position could also get it from a later epoch. That was found during the move, and is now a planted bug.

Seeds 0 to 9,999 pass: 32 million pages checked, 1,314 forced recoveries, 61,180 failed disk reads, 91,171 writes to a full disk.
Two planted bugs needed more than random faults. `ReportUncommittedShards` needs a crash within milliseconds, so each new claim is
checked on a copy of the disk. `ForgetLostReplies` needs a closed session, because a fenced one still answers duplicates.

## Crate and module structure

| Question | Choice | Why |
|---|---|---|
| Fault injection behind a Cargo feature | No. `enable_test_features` guards it at run time. | `bench` is a command of the release binary, starts that binary as its nodes, and sends them `InjectFault`. Without the feature it could run no partition or disk fault, and a second build would not measure the shipped program. An idle hook costs one or two relaxed atomic loads. |
| Test variables and planted bugs | The preload library's `test-hooks` feature, and `debug_assertions` | `bench` needs neither. |
| Users of `local-cluster` | `bench`, `local-postgres`, the command-line crate, tests and examples | `dev`, `restore`, `postgres demo` and `postgres import` create local clusters. No server or client crate depends on it. |
| Import cycles | None, if a module's imports from its own submodules are not counted | A submodule holds a part of its parent's state or `impl`, so the two are one unit. |
| Branches for release 0.1.0 | Kept for its stored data and for rolling upgrades | A cluster is upgraded one node at a time. |
| "Checkpoint" | The durable position of a store. The rewrite of the catalog is journal compaction. | `checkpointed` is a field of the protocol. The other meaning remains only for the files of store format 1. |

## The response to each failure

| Event | What the server does |
|---|---|
| SIGTERM or SIGINT | Refuses new reads, commits, answers the accepted reads and exits, within 5 s. |
| Restart | Opens its last commit, indexes the log's tail, shortens long chains, and then serves. If no log replica answers for 2 s, it serves the positions that it has. |
| A read waits 1 ms for a position that its log source lacks, or the source is 100 ms behind the leader | Also subscribes at a second replica, to which it keeps a connection, until the first has caught up, and for at most a fifth of the time. |
| Its log source fails | Subscribes at another replica: at once if the connection closes, after about 100 ms behind the second replica, or after 1 s of silence. |
| Empty disk, or one that is older than the trimmed log | Copies its shards from the other copies, or else from the [archive](../../../docs/archive.md). |
| Damaged store metadata, or a store file that is missing, cut, outdated or another store's | Renames the worker's directory to `worker-N.corrupt`, and reports `store_corrupt` until it has rebuilt. Delete that directory afterwards. |
| Damaged page | Never serves it, and replaces it from another copy. A scrub reads every page about once a day. |
| Full disk | Keeps answering, reports `page_disk_full` and stops writers. It keeps 32 MiB for each worker so that it can still free space, and continues once history expires or there is room. The file system must support hole punching and `O_TMPFILE`. |
| Any other failed write, or a failed sync | Exits with status 1. A restart returns to the last commit. |

A rebuilt, moved or repaired page comes with its history back to the horizon, so leased positions survive any sequence of rebuilds.
A copy takes longer in proportion to that history. A shard with a page that is damaged on the peer is loaded from the archive; without one, only that page stays damaged.
