# Open bugs and leads

The [known issues](../../docs/known-issues.md) give each open bug's trigger, effect and test. This page adds why each is open, and lists
suspicions that nobody has reproduced. Models found and labelled all of them. Paths are under `crates/`.

## Open bugs with a test

| Bug | Cause | What a fix needs |
|---|---|---|
| A late segment refuses a new epoch | The replicas cannot tell it from the upload of old replicas that still acknowledge appends, whose records the refusal keeps. | A decision to drop archived records. [The options](../design/archive/origins.md#a-segment-that-precedes-the-change-of-the-owner) were rejected. |
| History that does not fit | A server must hold every page that changed within `history`. | That history on disk. |
| A truncation behind its writer's batches | No reserve holds a writer's whole window (../bugs/log/bug-history-known-8-truncation-behind-refused-appends.md). | A truncation that overtakes, which breaks the order of a writer's batches. |
| Two logs | No process can tell a silent cluster from a dead one, or a clone from a reboot. | A lease on the archive, which [stops writes in every outage](../design/log/forks-outside-the-fault-model.md). |
| The tail of a forced recovery | The surviving disk is the same whether its tail was acknowledged or replaced. | [A second commit for each conditional batch](../design/log/forced-recovery.md#a-tail-without-evidence). |
| A refused stream | The removed segment is the only proof against a diverged clone (../bugs/postgres/bug-pgfail-known-28-stream-refuses-true-primary.md). | Another proof. |
| A shortened table | Nothing but the manifest records its length (../bugs/postgres/bug-import-accepts-shortened-file.md). | A refusal of every backup without a manifest. |
| A damaged last write | Recycled segments have arbitrary old bytes. With several damaged blocks, the last 20 ms are affected. | A second sync for each commit, or zeroed segments. |
| Abandoned sessions | Each segment's snapshot has every session's results and checksums, up to 2.9 MB. | [Segments that are not self-contained](../design/log/session-snapshots.md). |
| The other known issues with a test | Their rows give it. | Unknown. |

## Open bugs without a deterministic test

A model reproduced these on real processes. No fix was attempted.

| Bug | Cause | What a fix needs |
|---|---|---|
| Existing directories on btrfs or large blocks | New ones are refused, but these must open (../bugs/store/bug-assume-file-system-keeps-space.md). | A budget for the allocated space of each file. |

A rebuild that waited longer than 30 s for a page would leave a shard with a lost page without its second copy.
No fix is possible if every copy is a foreign store of 0.1.0 (../bugs/archive/bug-backup-known-j8-foreign-store.md).

The following need a real device, a shaped link, dedicated cores or many machines, and were not run again.

- The rated load does not hold (../measurements/rated-load.md). One run on a starved host failed 3.5 million reads.
- With one relay's link capped, 150 servers had 2.8 s of pushback. One cause is fixed (../bugs/store/bug-return-to-slow-log-source.md).
- A core that answers 148,000 reads a second answers 116,000 of 240,000 (../design/store/batching-under-load.md).

## Remaining cases of fixed bugs

Most come from reading the fixes, and none has an expected-failure test.

### Log and clients

- `--accept-loss-after` accepts any position up to the survivor's end.
- An open writer of a later epoch is no evidence against older disks. `OpenedWriter` and `ConfirmAppend` could carry the epochs.
- A page server of a sibling epoch, from two recoveries of one log, stops a rebooted log only while it reports and is in the shard map.
- A replica that followed older disks which acknowledged records does not leave by itself; `status` names the steps.
- A replica whose snapshot is ahead of the surviving log keeps the lost log's leases and overrides. `SlowCpu` hides the other causes of a handover.
- `ok-to-stop` does not wait for a wiped replica's metadata copy, and a metadata object above 32 MiB cannot come from a peer.
- A leader with `copies = 1` on a log that may be trimmed keeps two copies without a warning, and its next start is refused. With `copies = 1` and `no_archive`, a full log stops writes by design.
- `OutcomeUnknown` from a `close` that times out precedes the session's end, which is retried for 60 s.
- A read through the client at `transaction.position` is not tied to the attempt's epoch if another thread accepts a new one. That attempt is never committed.
- Under a read cap, a call that a signal handler suspends inside the pacer delays other reads until the handler returns.
- A daemon thread that runs a `__del__` or an `__index__` inside a native call at Python's exit could still abort it.
- Clients of earlier releases keep their bugs.

### Page servers

- A dead last in-sync copy with a memory limit stops writers while the other copy is beyond its lag bound or loads shards.
- A new leader forgets that a drained server was lagging, and moves shards back to it.
- A worker's new copies serve only when it has loaded all of them, so earlier moves to it lengthen a repair.
- Under `no_archive`, a target that reports but cannot reach its source holds the trim position (log/src/service/reports.rs).
- A hot page's replay waits for the disk once for each run. Prefetching would raise the admitted rate.
- A segment with a very large batch takes up to 28 MiB, where a job reserves 16 MiB.
- `get_file_size` at an archive reader reads the unindexed log by itself, outside the shared scan, and keeps its log tail meanwhile.

### Archive

- `archive position` can refuse the 1 to 2 s after a follower's pause.
- A deletion that the object store applies after a branch was created again on that URL removes one of its objects. Reads then fail.
- A late write of `ages-current`, during a pass that cannot write, could admit a pin of an expiring position.
- The scrub reports damaged objects of PostgreSQL's metadata, but not lost ones. A bucket's replica that lacks a chunk of a user's file is not handled.
- A branch that `branch detach` of 0.3.0 left with a damaged copy keeps its pin, but is not copied again.
- Each retention pass lists every expired directory of a versioned bucket. A lost `import-complete` closes the archive, and its remedy needs the import's source.

### PostgreSQL

- A base backup of a stock server before 18.7 can be wrong if its checkpoint overlaps a `ROLLBACK PREPARED` or the creation of a multixact.
- `end-stream` detects only an empty relation file, since the import's checks would lengthen the downtime. After `--accept-loss`, an unlogged `bloom` index needs `REINDEX`.
- A branch's subscription that gets its own slot, and is enabled or dropped while the source still copies a table, uses or drops the source's synchronization slot.
- A client can see a transaction id before it is saved: through `xmin`, or in a pipeline outside a transaction block.
- A `'latest'` session whose advisory lock blocks a session that blocks replay gets 57014 and not 40001. `SET ROLE` after a failed wait uses the old catalog.
- A promotion keeps most settings that need a restart at their values from the node's start, as a stock standby does.
- `/primary` ignores a database's or a role's `default_transaction_read_only`. `/primary` and `/replica` return 200 if only some shards are unreachable.

## The review of the TLS code

A model read `transport/src/tls_session` and `postgres-compute/src/replication/certificate.rs`, and found no hole. It looked at nonce reuse, key limits, record
lengths, output before authentication, and each certificate's validity, CA flag, path length, usage and name constraints. It ran nothing.

## Leads

"Seen" marks what happened at least once without being isolated. The rest come from reading.

### Log and clients

- On a link below about 2.6 MB/s, the batches before a truncation may be refused before it arrives, on every attempt.
- The 256 KiB that pass once a disk's reserve is gone are renewed by each new leader.
- 4,096 sessions add up to 2.9 MB to the log's snapshot, which was not tried on a full log.
- Seen: under a write cap, a small writer waited 51 s behind four large ones.
- A leader that misses the 0.4 s of its writers' partition reports stays, and they append through a follower until the partition ends.
- Two clients that lose probes on a congested link can cause a handover, which restarts other writers' uploads.
- Three fixed timeouts span several round trips: a page server's connection to a replica (1 s), `status` (2 s), and a handshake (5 s).
- Synthetic WAL with many block references can have fewer than the 13 bytes for each page that admission assumes.
- Seen once: 256 range records of 20,000 pages each, under memory pushback, came with five elections.
- Seen: `status` warns `server_behind` for a drained server without shards.
- A cancelled transaction's conflict may hide a later `OutcomeUnknown` from `Client.close` (client/src/transaction/session.rs).
- A custom format that extends the native one cannot use `Batch.write` (client/src/client.rs).
- A first lookup of a name that never returns blocks that name for good (transport/src/resolver.rs).
- `find_end_epoch` in log/src/replica/gate.rs clones the whole state for each client's poll while the last entry's term is uncommitted.
- Seen: `append` and `get-page` of 0.2.0 succeed, although docs/upgrading.md says that its commands are refused.
- Seen: a C transaction overflows a thread stack of 32 KiB; 64 KiB suffice.
- Seen once: a client completed no `get_file_size` in 4 s of a partition of five replicas, without an error.

### Page servers

- Seen: on a host with ten runnable threads for each core, one of three equal servers left the in-sync set for a few seconds as a slow CPU.
- Seen: reads failed for 10 s around wipes with 64 starved workers, and around restarts with S3 errors.

### Archive

- An export fails for a foreign segment that only a later segment covers.
- With a backlog on a slow link to S3, up to 40 segments finish together, after the other replicas have taken over. It needs a window that one stalled upload does not shrink (../bugs/archive/bug-slow-directory-gets-three-uploaders.md).
- Nobody scrubs a stopped server's share of the archive (page-server/src/transfer/page_index/scrub.rs).
- Reproduced: `find_highest_blocks` in archive/src/page_reader/file_size.rs keeps every truncation that is lower than all later ones. It should keep one minimum for each mark and base.
- Seen on S3: one run of the index took over 12 s. A hot page behind runs without images is read one block at a time ([details](../design/archive/index-speed.md#what-remains)).
- Seen once: replicas changed `[archive]` while page servers loaded. These refused the old archive, and `archive create` refused too, with advice that names only the page servers.

### PostgreSQL

- A backend that drops temporary tables at its exit, with `synchronous_commit = off`, waits for the lease without handling interrupts.
- Seen: one query on a node under promotion lacked 69 commits. It probably began in recovery, which allows that.
- `log_late_extension` can give an SP-GiST error, but no wrong rows.
- Seen once: after SIGTERM, a replication origin was one ahead of its rows, probably because stock's abort record advances it.
- `pg_replication_origin_advance` commits without a flush, as `nextval` did.
- Seen once: a stock subscriber with `streaming = parallel` and `two_phase` was in crash recovery after a run with faults. Two later runs logged `insert_exists` conflicts, and ended with equal tables.
- Seen: with `pg_prewarm`, each change of role adds a copy of `autoprewarm.blocks` to `DIR/replaced`.

### Not tested

- No record of requests under faults has been checked for the rated load or the controller's stability.
- Reads of log objects by shard on S3, and sources from `pg_upgrade`.
- A repair that reaches its deadline of 30 minutes on real processes, and transaction id wraparound on a streamed primary.
- A primary's restart after replay has stalled for 30 s, and a real read-only remount.
- `with_state_directory`, `max_connections_per_host`, 4,096 handshakes, and the fairness of leases.
- The liveness of 102 servers with relays, which was inconclusive on three CPUs.

## Left by the last fixes of 0.4.0

- A late replica of a stopped log that has begun a segment since the older disks ran cannot leave that log, and may make the intact one record a false `saved_records_lost`.
- A start with `summarize_wal` on waits for the archive if the summaries end before the replicas' WAL. A base backup omits a relation file that was removed before its listing.
- A passing read error during the search for an overwrite skips that run (store/src/replay/task.rs). Two brief mismatches 30 s apart may count as one (worker/src/transfer/mismatch_timer.rs).
- With a primary or log replicas of 0.3.0, `switchover` still loses unlogged tables without a warning (7 of 7 runs), and an automatic node of 0.3.0 still becomes the primary of an imported backup.
- `VACUUM`'s update of `pg_database` may count as a drop, and move `--at` earlier (postgres-compute, dropped_databases.rs).
- `primary_writes_nothing_into_an_archive_that_its_log_refuses` observes for a fixed 8 s. The fix of the blocked `ALTER SYSTEM` has no test.
