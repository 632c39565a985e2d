# Open bugs and leads

The [known issues](../../docs/known-issues.md) give each open bug's trigger, effect and test. This page adds why each is open, and lists
suspicions that nobody has reproduced. Models found and labelled all of them. Paths are under `crates/`.

## Open bugs with a test

| Bug | Cause | What a fix needs |
|---|---|---|
| A foreign store of 0.1.0 | See ../bugs/archive/bug-backup-known-j8-foreign-store.md. | No fix is possible if every copy is foreign. |
| A late segment refuses a new epoch | The replicas cannot tell it from the upload of old replicas that still acknowledge appends, whose records the refusal keeps. | A decision to drop archived records. [The options](../design/archive/origins.md#a-segment-that-precedes-the-change-of-the-owner) were rejected. |
| The other known issues with a test | Their rows give it. | No fix was attempted. |
| History that does not fit | A server must hold every page that changed within `history`. | That history on disk. |
| A truncation behind its writer's batches | No reserve holds a writer's whole window (../bugs/log/bug-history-known-8-truncation-behind-refused-appends.md). | A truncation that overtakes, which breaks the order of a writer's batches. |
| A refused stream | The removed segment is the only proof against a diverged clone (../bugs/postgres/bug-pgfail-known-28-stream-refuses-true-primary.md). | Another proof. |

## Open bugs without a deterministic test

These need a real device, a shaped link, dedicated cores or many machines, and were not run again.

- The rated load does not hold (../measurements/rated-load.md). One run on a starved host failed 3.5 million reads.
- With one relay's link capped, 150 servers had 2.8 s of pushback (../measurements/where-the-time-goes-on-many-machines.md).
- A core that answers 148,000 reads a second answers 116,000 of 240,000 (../design/store/batching-under-load.md).

## Remaining cases of fixed bugs

Most come from reading the fixes, and none has an expected-failure test.

- A server of 0.1.0 that was killed just after a load from the archive reports a false `store_diverged` after its upgrade (../bugs/store/bug-upgrade-refuses-store-with-old-lineage.md).
- A persistent writer's batch that fits in no index waits without a limit. One small in-sync copy is enough for that.
- `archive position` can refuse the 1 to 2 s after a follower's pause.
- Under `no_archive`, a forced recovery behind the page servers is refused until a lost log disk returns.
- `log force-recover` needs an upgraded survivor.
- A repair starts only after one leader has seen a server's silence for all of `rereplication_timeout`, so more frequent elections postpone it.
- A stock standby stops for good if its primary, stock or not, crashes in a segment's last bytes. docs/postgres.md has the remedy.
- Nodes of earlier releases state no fixed settings, so theirs are not compared.
- Nothing stops the old process of a replaced log replica if any replica runs an earlier release. A replaced page server process of 0.1.0 states no incarnation. Clients of earlier releases keep their bugs.
- A process that keeps growing takes the disk space that a page server frees, so writes stay stopped. With `copies = 1` and `no_archive`, a full log stops writes by design.
- `memory_limit` can still be passed by one page's whole history during its repair, and perhaps by a whole segment from S3. A replica queues up to 250 MB of one position for each subscriber.

## The review of the TLS code

A model read `transport/src/tls_session` and `postgres-compute/src/replication/certificate.rs`, and found no hole. It looked at nonce reuse, key limits, record
lengths, output before authentication, and each certificate's validity, CA flag, path length, usage and name constraints. It ran nothing.

## Leads

"Seen" marks what happened at least once without being isolated. The rest come from reading.

### Log and clients

These describe delays, refusals or false warnings, and none a lost record or a wrong answer.

- On a link below about 2.6 MB/s, the batches before a truncation may be refused before it arrives, on every attempt.
- The 256 KiB that pass once a disk's reserve is gone are renewed by each new leader.
- 4,096 sessions add about 3 MB to the log's snapshot, which was not tried on a full log.
- Seen: under a write cap, a small writer waited 51 s behind four large ones.
- A leader that misses the 0.4 s of its writers' partition reports stays, and they append through a follower until the partition ends.
- Two clients that lose probes on a congested link can cause a handover, which restarts other writers' uploads.
- Three fixed timeouts span several round trips: a page server's connection to a replica (1 s), `status` (2 s), and a handshake (5 s).
- Synthetic WAL with many block references can have fewer than the 13 bytes for each page that admission assumes.
- Seen once: 256 range records of 20,000 pages each, under memory pushback, came with five elections.
- Seen: `status` warns `server_behind` for a drained server without shards.

### Page servers

- Seen: on a host with ten runnable threads for each core, one of three equal servers left the in-sync set for a few seconds as a slow CPU.

### Archive

- An export fails for a foreign segment that only a later segment covers.

### PostgreSQL

- A backend that drops temporary tables at its exit, with `synchronous_commit = off`, waits for the lease without handling interrupts.
- Seen: one query on a node under promotion lacked 69 commits. It probably began in recovery, which allows that.

### Not tested

- No record of requests under faults has been checked for the rated load or the controller's stability.
- Reads of log objects by shard on S3, and sources from `pg_upgrade`.
- A repair that reaches its deadline of 30 minutes on real processes, and transaction id wraparound on a streamed primary.
