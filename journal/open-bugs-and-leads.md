# Open bugs and leads

The README's [known issues](../README.md#known-issues) give each open bug's trigger, effect and test. This page adds why each is open, and lists
suspicions that nobody has reproduced. Models found and labelled all of them. Paths are under `crates/`.

## Open bugs with a test

| Bug | Cause | What a fix needs |
|---|---|---|
| A takeover without the stream's end | Only the stopped source has the pages that the WAL lacks. A first primary that crashes before it has logged them loses them too. | Nothing can supply them after `--accept-loss`. A promoted stock standby has the same defect. |
| An archive that is lost before the first primary | The second copy of the metadata is in a primary's directory. | A copy in the log or on the page servers. |
| A forced recovery and a lost archive | The local copy records no origin, so nothing proves that its WAL is the recovered history (`postgres-compute/src/node/metadata_backup.rs`). | An origin in its format. |
| Two older log disks | Every disk and process is exactly as after a reboot before the append. | No fix is possible. See bug-history-known-2-two-older-disks.md and bug-log-bit-flip-taken-for-torn-tail.md. |
| A foreign store of 0.1.0 | Its manifest names no owner, and data of 0.1.0 must open without a peer (bug-backup-known-j8-foreign-store.md). | A rebuild of every store at the upgrade. |
| An import that nothing records | Only the archive names the import, and `no_archive` never opens it. | A rebuild asks the other copies first, but cannot tell a silent one from a new cluster's. |
| An unfenced old replica | Neither the claim nor the archive reaches it. | A lease from the archive, which would make every archive outage stop writes. |
| Zeroed WAL pages | `postgres/src/split` keeps no state between batches, so it does not check `xl_prev` across them either. | The last record's position and kind in the replicated state. |
| An index that does not fit | The leader cannot tell which pages are new, and `controller/src/usage_limit.rs` sets no limit below half of the memory. | An index on disk. |
| A truncation behind over 1 MiB | No reserve holds a writer's whole window of 64 MiB (bug-history-known-8-truncation-behind-refused-appends.md). | A truncation that overtakes, which breaks the order of a writer's batches. |
| A read node after a crash | Only a new primary's WAL ends the dead transaction. | Not attempted. |
| A refused stream | The removed segment is the only proof against a diverged clone (bug-pgfail-known-28-stream-refuses-true-primary.md). | Another proof. |
| A refused `ALTER SYSTEM` | No node would start with the state between the two statements. The check came with bug-pgfail-bad-alter-system-drops-later-edits.md. | A way to save several statements together. |
| Damage on every copy | `worker/src/transfer/repair.rs` asks only peers. | A reconstruction of one page's history from the archive. |
| A deferred repair | `controller/src/transfer/admission.rs` has no deadline. On real processes, 34 of 128 copies were still missing after 40 s. | A deadline, after which the repair slows writers. |
| A high block in an export | Block N is at offset N x 8,192 of one file. | Segment files in the export format. |
| Seconds of redo in one batch | Admission counts bytes, not redo. | A limit on a batch's redo for one page, which refuses batches that are valid today. |
| Unequal shares | Not traced: `WriteLimiter` alone was fair in simulated time. On real processes, batches of 16 MiB got 3.9 MB/s and two writers of 64 KiB 0.3 MB/s each. | Probably the large batch passes whenever the others have nothing queued. |
| A slow CPU | `controller/src/pushback/in_sync/exclusion.rs` compares only disks. On real processes, a copy with a fifth of a core cut writers from 5.1 to 1.8 MB/s. | A measure of CPU speed that a general overload does not change. |
| The idle time of a dead writer | `log/src/service/sessions.rs` starts each term's clock at zero. | Replicated renewals. Without them, a shorter wait could fence a live writer. |
| A new client's read cap | The cap arrives with the reply to the first report (`client/src/reporting.rs`). | A first read that waits for the leader. Reads need no leader today. |
| The page table | It keeps its largest size: 286 KB after the truncation of 20,000 pages. | Compaction. |

## Open bugs without a deterministic test

These need a real device, a shaped link, dedicated cores or many machines, and were not run again.

- The rated load does not hold (rated-load.md). One run on a starved host failed 3.5 million reads.
- A worker blocks in `io_uring_enter` once the device's tags are taken (`disk/src/ring.rs`, overrun-control.md). Injected disk faults do not block there.
- With one copy down and the other's link congested, 3 and 91 reads failed in two of five runs. A copy that restarts with under 3% of headroom stays out of sync for the rest of an overload (receive-lag.md).
- A core that can answer 136,000 reads a second answered 87,000 of 100,000 (read-overload.md).
- Three clusters of over 100 servers that lost 6 to 10 disks needed up to 103 s to recover (fault-runs.md).

## Remaining cases of fixed bugs

Most come from reading the fixes, and none has an expected-failure test.

- A snapshot of an earlier release may lack pages, and is used if it is a shard's only source. A copy from a server that is not upgraded can skip pages if that server reloads the shard twice meanwhile.
- Nodes of earlier releases state no fixed settings, so theirs are not compared. A log directory of 0.1.0 with 32 spare files hides the loss of its oldest segment.
- A page server or writer that knows of lost records stops the log only if it reports before the log has passed its position.
- Some deletions rest on a weaker proof than a read of the replacement (deletions.md).
- Under `no_archive`, a full log without a spare file can need more space to recover, and a forced recovery behind the page servers is refused until a lost log disk returns.
- A drained server whose position is past a new log's end probably waits until the log gets there.
- A range truncation that keeps blocks takes time in proportion to its files, and an old position in a long chain that was truncated before its replay has no bound on its redo.
- A witness file on the same mount as the data protects nothing if that mount is missing.
- Nothing stops the old process of a replaced log replica if it is the only replica, or if any replica runs an earlier release. A replaced page server process of 0.1.0 states no incarnation. Clients of earlier releases keep their bugs.
- A replica does not start if a block that its recovery needs is unreadable. If every replica has lost one of the two newest segments, none starts, even with a complete archive.
- A process that keeps growing takes the disk space that a page server frees, so writes stay stopped. With `copies = 1` and `no_archive`, a full log stops writes by design.
- `memory_limit` can still be passed by one position with very many entries, by one page's whole history or a whole segment during a load from the archive, and at a restart with many pages that the journal changes twice. A replica queues up to 250 MB of one position for each subscriber.
- VACUUM's repair of a visibility map is not logged if `log_min_messages` is above `warning`, or if the VACUUM is cancelled.
- Without a manifest, `postgres import` cannot detect a relation whose files are all missing or empty, or a removed link in `pg_tblspc`.
- A restore can have a version up to an hour old of a user's file that is not named `*.conf` and changed twice within 10 minutes.
- An agent under root checks a parent directory for links before it uses it, so a process of PostgreSQL's account can win that race.

## The review of the TLS code

A model read `transport/src/tls_session` and `postgres-compute/src/replication/certificate.rs`, and found no hole. It looked at nonce reuse, key limits, record
lengths, output before authentication, and each certificate's validity, CA flag, path length, usage and name constraints. It ran nothing. Two checks are lenient: an intermediate in the root
file is a trust anchor, and a TLS 1.2 signature is tried without a comparison of the key's algorithm identifier.

## Leads

"Seen" marks what happened at least once without being isolated. The rest come from reading.

### Log and clients

- A subscriber of the current epoch is accepted even if its origin contradicts the lineage (`log/src/replica`), so any loss within an epoch could give wrong pages.
- A repair with an entry of another length could overwrite the entries behind it (`log/src/storage/maintenance.rs`).
- Five replicas, of which one missed `replace-replica`, were not tried on real processes.
- After a forced recovery, a lagging replica may store a conflict with the archive, which an archive outage then prolongs.
- 4,096 sessions add about 3 MB to the log's snapshot, which was not tried on a full log.
- Seen: under one write cap, two writers that opened a session for each batch got 0.97 MB/s each, and a pipelined one 0.09 MB/s (`should_hold` in `log/src/service/writer_shares.rs`).
- Seen: `init` does not sync its systemd units.

### Page servers

- The timeout of a shard copy's request, 5 s for 32 intervals, may never suffice on a slow disk or link (`page-server/src/transfer/peer.rs`).
- An unreadable sector in a store's journal or manifest may fail every start, with no rebuild (`page-server/src/store_files.rs`).
- `store_that_is_older_than_the_trimmed_log_is_rebuilt` may pass by catching up, without a rebuild.
- A range drop waits for all other truncations, so steady truncations under memory pressure may starve a `DROP DATABASE`.
- With `no_archive` and one copy, a corrupt store may still block its rebuild on a full disk.
- Seen: a batch that wrote and dropped 120,000 files at a memory usage of 0.91 left it at 1.03, and writes stayed stopped for the remaining 30 s.
- Seen: a server of 0.1.0 that was killed just after a load from the archive reported a false `store_diverged` after its upgrade.

### Archive

- A snapshot's upload is retried for 5 minutes, so it could land in an S3 prefix that was emptied for `archive create`.
- Publishing a snapshot does not check that its packs still exist, and retention then deletes the previous one.
- Deletions in a directory archive are not synced, so a manifest could outlive its packs after a power loss.
- Deleting the newest object under `owners/` could undo an `archive claim`.
- An empty listing could make `restore` omit named objects.
- `archive range` may print an oldest position inside a batch, which `restore` refuses. Two attempts did not show it.
- Seen: a kill between `mkdir` and `chmod` leaves an archive directory without group write permission.

### PostgreSQL

- A restartpoint while a promotion loads the slots could invalidate one (`postgres-preload/library/slots.rs`).
- A snapshot's listing that races with a truncation across a 1 GiB boundary may keep a segment's old length.
- A read that is abandoned under a buffer lock leaves the cancel pending, so a `query_canceled` handler may be cancelled again.
- After a failed promotion, `ALTER SYSTEM` on that read node may keep failing.
- A restored page keeps its old LSN locally (`postgres-preload/library/restored_pages.rs`), so a read just after a sweep, without a page cache, could get the version before its image.
- After a clean shutdown and a forced recovery, a start that fails after it has registered could make the next one drop the slots.
- The check of a stream's end passes once any compute node has registered, even if that start failed and the stock primary ran again.
- `archive create` just after a change of primary could omit a slot's old WAL.
- A promotion at the end of a WAL page may still fail if the startup process read that page while its WAL receiver was restarting.
- A relation file that was truncated, not removed, in a node's directory is not detected.
- A statement timeout during an archive outage can still consume a slot's rows.
- Seen: after a crash inside a record of over 20 MiB, `restore` refuses the newest position of `archive range`, and names a usable one.
- Seen: a start 0.5 s after SIGKILL failed on the stale lock of the Unix socket. Four PostgreSQL processes outlived their nodes in fault runs.
- Seen: a primary ran with the imported `max_connections` of 100 and not its file's 40, which paused read nodes.
- Seen: `pg_rewind` from a compute primary fails on a socket in the data directory.

### Not tested

- A forced recovery of mixed versions, and the client libraries of 0.1.0 against this release.
- PostgreSQL on S3 over TLS, and a failover to a synchronized slot.
- No record of requests under faults has been checked for the rated load, the controller's stability, truncation under pushback, or the calls that only the Rust client has.
