# Open bugs and leads

The README's [known issues](../README.md#known-issues) give each open bug's trigger, effect and test. This page adds why each is open, and lists
suspicions that nobody has reproduced. Models found and labelled all of them. Paths are under `crates/`.

## Open bugs with a test

| Bug | Cause | What a fix needs |
|---|---|---|
| A trimmed log and a lost archive | The replicas keep only the metadata of the import or restore. | Each new metadata snapshot and its WAL on the replicas. |
| Two older log disks | Every disk and process is exactly as after a reboot before the append. | No fix is possible. See bug-history-known-2-two-older-disks.md and bug-log-bit-flip-taken-for-torn-tail.md. |
| An unfenced old replica | Neither the claim nor the archive reaches it. | A lease from the archive, which would make every archive outage stop writes. |
| An unverified snapshot | Nothing records which pages it should have. | A refusal, which would make most archives of earlier releases unusable. |
| An emptied relation file | The catalogs give only an estimate of a relation's size. | A manifest. |
| A cut of a file's newest pages | See bug-pgmeta-truncated-relation-file.md. | A journal line for each extension, which a full disk cannot take. |
| Zeros after an import | See bug-wal-continuity-across-batches.md. | The WAL's state as a fixed setting. |
| A foreign store of 0.1.0 | See bug-backup-known-j8-foreign-store.md. | No fix is possible if every copy is foreign. |
| A stream without retention | See bug-t8ops-stream-disables-retention.md. | A PostgreSQL that replays the stream. |
| A stalled promotion | The log's fence takes no condition. | A conditional `open_writer`, which changes the protocol. |
| A moved majority after an announced move | See bug-t9log-majority-moves-without-claim.md. | A field in `MovedReplica` that tells an announced move from a published one. |
| The README's other rows with a test | The README gives it. | No fix was attempted. |
| A file that changes often | `postgres-compute/src/node/history_limiter.rs` bounds the versions that are archived. | Unbounded space in the archive. |
| An index that does not fit | A server must hold every page that changed within `history`. | That history on disk. |
| A position with very many entries | The store indexes a position in one step. | A step that can pause inside a position. |
| A copy with little headroom | It catches up only with its spare capacity. | Slowing writers for a recovering copy, which another promise forbids. |
| A truncation behind its writer's batches | No reserve holds a writer's whole window (bug-history-known-8-truncation-behind-refused-appends.md). | A truncation that overtakes, which breaks the order of a writer's batches. |
| A refused stream | The removed segment is the only proof against a diverged clone (bug-pgfail-known-28-stream-refuses-true-primary.md). | Another proof. |
| A lost newest segment | The archive proves nothing about the end of the saved log, and has neither sessions nor terms. | An operator's decision, which `restore` is. |
| Seconds of redo in one batch | Admission counts bytes, not redo. | A limit on a batch's redo for one page, which refuses batches that are valid today. |

## Open bugs without a deterministic test

These need a real device, a shaped link, dedicated cores or many machines, and were not run again.

- The rated load does not hold (rated-load.md). One run on a starved host failed 3.5 million reads.
- A worker can block in `io_uring_enter` if other workers or processes take the device's tags first (`disk/src/ring.rs`). Injected disk faults do not block there.
- With one copy down and the other's link congested, 3 and 91 reads failed in two of five runs. See receive-lag.md.
- A core that can answer 136,000 reads a second answered 87,000 of 100,000 (read-overload.md).
- Three clusters of over 100 servers that lost 6 to 10 disks needed up to 103 s to recover (fault-runs.md).

## Remaining cases of fixed bugs

Most come from reading the fixes, and none has an expected-failure test.

- A shard copy from a server that is not upgraded can skip pages if that server is rebuilt twice behind a trimmed log, without a restart, during one listing.
- A server of 0.1.0 that was killed just after a load from the archive reports a false `store_diverged` after its upgrade (bug-upgrade-refuses-store-with-old-lineage.md).
- A persistent writer's batch that fits in no index waits without a limit. One small in-sync copy is enough for that.
- `archive position` can refuse the 1 to 2 s after a follower's pause.
- Under `no_archive`, a forced recovery behind the page servers is refused until a lost log disk returns.
- `log force-recover` needs an upgraded survivor, and does not read the snapshots between the horizon's and the newest.
- A damaged pin stops retention until its holder sets it again. An I/O error on a shard's newest manifest stops its snapshots until the manifest is moved out.
- A takeover's request that is delayed by over a minute can fence a later command's session.
- In a forced recovery, a page server's paused or cut-off old process counts as lost once its replacement answers at a new address.
- A foreign snapshot of 0.1.0 passes if it has the same `cluster_id`.
- A stock standby stops for good if its primary, stock or not, crashes in a segment's last bytes. docs/postgres.md has the remedy.
- Nodes of earlier releases state no fixed settings, so theirs are not compared.
- A writer that knows of lost records stops the log only if it reports before the log has passed its position.
- Some deletions rest on a weaker proof than a read of the replacement (deletions.md).
- Nothing stops the old process of a replaced log replica if any replica runs an earlier release. A replaced page server process of 0.1.0 states no incarnation. Clients of earlier releases keep their bugs.
- A process that keeps growing takes the disk space that a page server frees, so writes stay stopped. With `copies = 1` and `no_archive`, a full log stops writes by design.
- `memory_limit` can still be passed by one page's whole history during its repair, and perhaps by a whole segment from S3. A replica queues up to 250 MB of one position for each subscriber.

## The review of the TLS code

A model read `transport/src/tls_session` and `postgres-compute/src/replication/certificate.rs`, and found no hole. It looked at nonce reuse, key limits, record
lengths, output before authentication, and each certificate's validity, CA flag, path length, usage and name constraints. It ran nothing.

## Leads

"Seen" marks what happened at least once without being isolated. The rest come from reading.

### Log and clients

- A copy whose `cluster.toml` names the original's page servers cannot be told from a move.
- After an abandoned move that followed a replacement, a page server that restarts can learn the abandoned addresses from one that still runs.
- On a link below about 2.6 MB/s, the batches before a truncation may be refused before it arrives, on every attempt.
- The 256 KiB that pass once a disk's reserve is gone are renewed by each new leader.
- After a forced recovery, a lagging replica may store a conflict with the archive, which an archive outage then prolongs.
- 4,096 sessions add about 3 MB to the log's snapshot, which was not tried on a full log.
- An empty replica of a copy can lead during an outage of the archive. With five replicas, two empty ones may confirm each other's shard map.
- `EIO` from opening a segment loses its number in `DiskFile::open_with`, so that replica refuses to start instead of copying the log.
- A batch's whole index size is compared with one worker's headroom, so on many workers a batch that would fit may be fenced. Each new term restarts its 60 s.
- Seen: under a write cap, a small writer waited 51 s behind four large ones.
- Seen twice: after a forced recovery, emptied replicas copied a prefix of the leader's log, and the next `log force-recover` refused "logs of different epochs".
- Seen: at a load of 270 on 32 cores, the replicas' handshakes timed out for half a minute in `batch_that_takes_seconds_to_replicate_is_saved`.
- Seen: on an overloaded host, `read_back_waits_for_the_rebuild_of_a_destroyed_only_copy` once checked fewer than its 6,000 reads. Its margin is about 10%.

### Page servers

- Seen: on a host with ten runnable threads for each core, one of three equal servers left the in-sync set for a few seconds as a slow CPU.

### Archive

- If the only replica that holds a new archive's start dies before its upload, the others need another new archive.
- Retention applies every pin to page snapshots, so an idle replication slot probably keeps all of them.
- `restore --target` overwrites the target's `shard_count`, although its help names only `start_position`.
- Nothing creates `hosts/HOST` for an added page server or a moved replica, so the documented `rsync` has no source.

### PostgreSQL

- Two stalls together could apply `synchronous_standby_names` only after a promoted node's first commits (postgres-promotion-leads.md).
- An unlogged `bloom` index logs no init fork, so it is probably broken on a promoted node, as on a stock standby.
- `PreCommit_Notify` can wait for a lock after the commit has confirmed the lease.
- A backend that drops temporary tables at its exit, with `synchronous_commit = off`, waits for the lease without handling interrupts.
- Seen: 5 rows of a logical slot were not delivered in 1,760 calls with 262 timeouts. An error after the slot's save allows that; the cause was not confirmed.
- Seen: one query on a node under promotion lacked 69 commits. It probably began in recovery, which allows that.
- Seen: four PostgreSQL processes outlived their nodes in fault runs, before the postmaster got a signal at its agent's end.

### Not tested

- No record of requests under faults has been checked for the rated load or the controller's stability.
- Log objects by shard on S3, a custom format's range drops during moves, and sources from `pg_upgrade`.
- A repair that reaches its deadline of 30 minutes on real processes, and transaction id wraparound on a streamed primary.
