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
| A copy with new page server ids | Its file equals the outdated file of a cluster whose servers were all replaced. | A refusal of both. |
| A resend without a checksum | See bug-t3rec-resend-after-upgrade-acknowledged.md. | A refusal that every released client can parse. |
| An emptied relation file | The catalogs give only an estimate of a relation's size. | A manifest. |
| Unlisted named objects | Nothing indexes `objects/`. | An index in the archive's format. |
| A file that changes often | `postgres-compute/src/node/history_limiter.rs` bounds the versions that are archived. | Unbounded space in the archive. |
| An index that does not fit | A server must hold every page that changed within `history`. | That history on disk. |
| A position with very many entries | The store indexes a position in one step. | A step that can pause inside a position. |
| A delayed move of a replica | `set_replica_address` goes to single nodes, which share no version. | A version in the request. |
| A copy with little headroom | It catches up only with its spare capacity. | Slowing writers for a recovering copy, which another promise forbids. |
| A large batch of existing pages | The leader counts a page as new unless the recent log has it. It forgets those at a truncation, and in a new term. | A question to the workers. |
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

- A shard copy from a server that is not upgraded can skip pages if that server reloads the shard twice meanwhile.
- The first batch of WAL after an import, restore, forced recovery or upgrade can start with zeroed pages.
- A primary does not detect a relation file that another program cut by only the pages of the last 30 s.
- In a base backup without a manifest, `postgres import` does not check the catalog pages that the backup's WAL changes.
- Just after a change of primary, `archive create` can omit the WAL of slots that retain over 1 GiB.
- A read node that is behind the history still exits if the log does not answer within 10 s.
- Under `no_archive`, a replica whose disk is smaller than the others' untrimmed log needs more space after a reboot. A forced recovery behind the page servers is refused until a lost log disk returns.
- `log force-recover` needs an upgraded survivor, and only warns if a directory archive is unmounted.
- A new leader forgets an exclusive writer's idle time below 2 s. Without a leader, a new client's reads are uncapped after 1 s.
- The leader and `log force-recover` count a server whose migrated store is unconfirmed as a complete copy, so a move to it can drop the old copy. The comparison skips damaged pages.
- A foreign store of 0.1.0 passes if every copy is foreign, and a foreign snapshot if it has the same `cluster_id`.
- A stock standby stops for good if its primary, stock or not, crashes in a segment's last bytes. docs/postgres.md has the remedy.
- Nodes of earlier releases state no fixed settings, so theirs are not compared. A log directory of 0.1.0 with 32 spare files hides the loss of its oldest segment.
- A page server or writer that knows of lost records stops the log only if it reports before the log has passed its position.
- Some deletions rest on a weaker proof than a read of the replacement (deletions.md).
- A range truncation that keeps blocks takes time in proportion to its files, and an old position in a long chain that was truncated before its replay has no bound on its redo.
- A witness file on the same mount as the data protects nothing if that mount is missing.
- Nothing stops the old process of a replaced log replica if it is the only replica, or if any replica runs an earlier release. A replaced page server process of 0.1.0 states no incarnation. Clients of earlier releases keep their bugs.
- A process that keeps growing takes the disk space that a page server frees, so writes stay stopped. With `copies = 1` and `no_archive`, a full log stops writes by design.
- `memory_limit` can still be passed by one page's whole history or a whole segment during a load from the archive. A replica queues up to 250 MB of one position for each subscriber.

## The review of the TLS code

A model read `transport/src/tls_session` and `postgres-compute/src/replication/certificate.rs`, and found no hole. It looked at nonce reuse, key limits, record
lengths, output before authentication, and each certificate's validity, CA flag, path length, usage and name constraints. It ran nothing.

## Leads

"Seen" marks what happened at least once without being isolated. The rest come from reading.

### Log and clients

- A delayed first `acquire_lease` leaves a lease until it expires. `force_trust` carries no version against delayed copies.
- A copy whose `cluster.toml` names the original's page servers cannot be told from a move.
- After an abandoned move that followed a replacement, a page server that restarts can learn the abandoned addresses from one that still runs.
- Seen: on a host with eight runnable threads for each core, the log did not answer three PostgreSQL tests for 10 s. All three use a proxy inside the test process.
- On a link below about 2.6 MB/s, the batches before a truncation may be refused before it arrives, on every attempt.
- The 256 KiB that pass once a disk's reserve is gone are renewed by each new leader.
- `is_media_error` compares error kinds, so at a start another uncategorized error than `EIO` could make a replica copy its log again.
- A queued batch keeps its measured index size even if a truncation then removes its pages.
- A fenced leader may still save an append that it held, so page servers could be ahead of the claiming log.
- A claim needs no flag for old replicas whose ports refuse connections, so it cannot see their unarchived log.
- A replica's `location.toml` is written only at its start. After moves one at a time, a copy at the former addresses may not count as relocated.
- After a forced recovery, a lagging replica may store a conflict with the archive, which an archive outage then prolongs.
- 4,096 sessions add about 3 MB to the log's snapshot, which was not tried on a full log.

### Page servers

- A healthy store of 0.1.0 may be refused if it is compared with an unverified snapshot that lacks pages.
- One small in-sync copy blocks a large batch that the other copy could index.
- Seen: on a host with ten runnable threads for each core, one of three equal servers left the in-sync set for a few seconds as a slow CPU.
- Seen: a server of 0.1.0 that was killed just after a load from the archive reported a false `store_diverged` after its upgrade.

### Archive

- An uploader that is paused between its check for a delay and its write may not record the delay.
- If the only replica that holds a new archive's start dies before its upload, the others need another new archive.
- If all replicas move to empty disks during an outage of the archive, they probably stop until `archive claim`.
- A kill between the writes of `authority.pem` and `authority.key` probably makes every later `certificates create` fail.

### PostgreSQL

- `COMMIT` is exempt from the primary's lease, so a replaced primary may acknowledge an open transaction with `synchronous_commit = off`.
- A promotion that stalls after its preparation may fence a newer primary without checking the capacity settings again.
- A busy checkpointer could apply `synchronous_standby_names` only after a promoted node's first commits.
- `log_image` at a commit can use a relation whose lock an aborted subtransaction has released. 6,159 commits did not show it.
- `check_relations` can refuse a complete backup without a manifest, if a `CREATE DATABASE` began before the backup and committed during it.
- `Catalog::find_options` can give a sequence the options of an aborted `ALTER SEQUENCE`.
- Seen: 5 rows of a logical slot were not delivered in 1,760 calls with 262 timeouts. An error after the slot's save allows that; the cause was not confirmed.
- Seen: a private key in the data directory that root owns with mode 0640 fails the configuration check, although PostgreSQL accepts it.
- Seen: one query on a node under promotion lacked 69 commits. It probably began in recovery, which allows that.
- Seen: four PostgreSQL processes outlived their nodes in fault runs, before the postmaster got a signal at its agent's end.

### Not tested

- No record of requests under faults has been checked for the rated load, the controller's stability, moved replicas or client caps.
- A repair that reaches its deadline of 30 minutes on real processes, and transaction id wraparound on a streamed primary.
