# The journal

Each design file records one decision: the problem, every option with its numbers, failed attempts and wrong guesses.
A decision is current unless its line says that it is superseded. Figures are those of the code at the time of writing;
[docs/benchmarks.md](../docs/benchmarks.md) has the current ones.

Each fixed bug has a file in `bugs/`. `journal/write-bug-index` writes [their index](bugs/README.md).

## The log

- [Consensus: our own Raft core, and the stale-disk rule](design/log/log-consensus.md)
- [Replica addresses as log state, and one gate](design/log/replica-addresses.md)
- [The log's segment format](design/log/log-segments.md)
- [Sessions in each segment's snapshot](design/log/session-snapshots.md)
- [Telling a lost log file from a trim](design/log/log-file-loss.md)
- [Who may begin a log](design/log/log-creation.md)
- [Late evidence of lost records stops the log](design/log/late-evidence-of-loss.md)
- [Recovery after a power loss that also kills a replica](design/log/recovery-after-power-loss.md)
- [A random id in each term](design/log/random-terms.md)
- [Only the command begins an epoch](design/log/forced-recovery.md)
- [Exits from the rules that stop a replica](design/log/stopped-replicas.md)
- [Forks that the archive's owner does not prevent](design/log/forks-outside-the-fault-model.md)
- [The log orders trimming and the loss of second copies](design/log/trimming-without-an-archive.md)
- [Log throughput and fan-out](design/log/log-throughput.md)
- [The tail of commit latency](design/log/commit-tail.md)
- [Fan-out to many workers](design/log/fan-out.md)
- [Relays](design/log/relays.md)
- [Feeds: subscribers that forward the log](design/log/feeds.md)
- [A standby log source](design/log/standby-source.md)
- [New replicated state, and the lag bound across elections](design/log/replicated-annotations.md)
- [The shard map of 4,000 workers](design/log/large-shard-maps.md)
- [Conditional commits](design/log/conditional-commits.md)
- [Bulk writers, caps and what clients see](design/log/bulk-writers.md)

## The store and its worker

- [The design of the page store](design/store/store-design.md)
- [The second store: records grouped by page](design/store/grouped-records.md)
- [The page store: one back-linked journal instead of grouped runs](design/store/page-store.md). **Superseded** by [grouped-records.md](design/store/grouped-records.md).
- [The store's CPU time](design/store/store-cpu.md)
- [A worker's CPU time, instruction by instruction](design/store/worker-cpu.md)
- [Binding a page server's files to each other](design/store/store-provenance.md)
- [The restart of a large store](design/store/restart-time.md)
- [The memory of one-page files](design/store/small-files.md)
- [What a read from disk costs](design/store/direct-reads.md)
- [Replaying a page's neighbors on disk](design/store/neighbor-replay.md)
- [Fewer disk bytes](design/store/fewer-disk-bytes.md)
- [Keeping background I/O out of the way of reads](design/store/disk-scheduling.md)
- [Page faults on the worker thread](design/store/page-faults.md)
- [Keeping the whole page server within its memory limit](design/store/page-server-memory.md)
- [A full page-server disk, and leases that exhaust a resource](design/store/full-page-server-disk.md)
- [Slow seconds on a real disk](design/store/slow-seconds.md)
- [Reads beside other clients' work](design/store/read-isolation.md)
- [What a read costs between the sockets](design/store/socket-cpu.md)
- [A loaded worker leaves requests in their sockets](design/store/batching-under-load.md)
- [The cache keeps older states of a page](design/store/older-cached-states.md)
- [Compiler settings and huge pages](design/store/whole-program-settings.md)
- [Idle connections, and clients that stop reading](design/store/stalled-connections.md)
- [A worker core that the simulator steps](design/store/worker-core.md)
- [The worker's loop](design/store/worker-loop.md)
- [Background threads](design/store/background-threads.md)
- [Loading shards](design/store/shard-loading.md)
- [Pages whose replay fails](design/store/suspended-pages.md)

## Replay, pushback and placement

- [The control laws](design/control/control-laws.md)
- [Keeping headroom](design/control/headroom.md)
- [Replay by deadline](design/control/deadline-replay.md)
- [The replay controller](design/control/replay-controller.md). **Superseded** by [deadline-replay.md](design/control/deadline-replay.md).
- [Replay in an overrun, and a disk with a quota](design/control/overrun-control.md)
- [Pushback](design/control/pushback.md)
- [Pushback with 4,000 workers](design/control/pushback-at-scale.md)
- [Receive lag](design/control/receive-lag.md)
- [Truncation while memory stops writers](design/control/truncation-under-pushback.md)
- [Slow and half-connected nodes](design/control/slow-nodes.md)
- [Moving shards](design/control/placement.md)
- [Every placement step checks its shard again](design/log/placement-steps.md)
- [Repair on spare capacity](design/control/spare-capacity.md)
- [Recovery in an overload](design/control/recovery-in-overload.md)
- [The cost of one batch](design/control/batch-cost.md)

## The client

- [A writer's retries and sequence numbers](design/client/client-appends.md)
- [How the client hides a failed copy, and what a read costs it](design/client/client-reads.md)
- [The client's CPU time for a lone read](design/client/client-cpu.md)
- [Why the hedge delay stays at 1.5 ms or more](design/client/hedge-delay.md)
- [Stalls of single processes at the full rate](design/client/stalls.md)
- [Balancing reads by replay pressure](design/client/read-balancing.md)
- [Transactions](design/client/transactions.md)
- [The exact page cache and its feed](design/client/page-cache.md)
- [Clients for C and asyncio](design/client/c-and-asyncio.md)
- [Cancellation, signals and exits in the clients](design/client/cancellation.md)
- [Reads beyond capacity](design/client/read-overload.md)
- [The epoch lease, and how addresses spread](design/client/epoch-lease-and-address-discovery.md)
- [A client stays in its epoch until the program accepts the next](design/client/accepted-epoch.md)
- [A read names its history, not only its epoch](design/client/history-key.md)

## The archive

- [Snapshots plus log](design/archive/archive.md)
- [Origins in the names of the archive's objects](design/archive/origins.md)
- [A page at any position: the index, restores and branches](design/archive/page-index.md)
- [The speed of the archive's index](design/archive/index-speed.md)
- [The archive reader's limits, and its shared scan of unindexed log](design/archive/shared-log-scan.md)
- [The states of a branch and of its pin](design/archive/branch-states.md)
- [How fast a server loads from the archive](design/archive/loading.md)
- [PostgreSQL at a time, or before a transaction](design/postgres/earlier-times.md)
- [One owner for each archive](design/archive/archive-ownership.md)
- [Rebuilding from the archive at 4,000 workers](design/archive/archive-shard-log.md)
- [Writing a directory archive on the disk that serves reads](design/archive/archive-writes.md)
- [Slow and stalled S3 requests, checksums and roles](design/archive/slow-requests.md), [the cost of uploads](design/archive/upload-cost.md)

## PostgreSQL

- [Running stock PostgreSQL on the cluster](design/postgres/postgres-compute-node.md)
- [Full-page images on demand](design/postgres/postgres-full-page-writes.md)
- [Reading the latest commit on a read node](design/postgres/postgres-read-consistency.md)
- [Validating a stock primary's certificate](design/postgres/stream-certificates.md)
- [Speed of PostgreSQL compute nodes](design/postgres/postgres-compute-speed.md)
- [The commit path of a compute node](design/postgres/postgres-commit-path.md)
- [Skipping records on read nodes](design/postgres/postgres-skipped-records.md)
- [PostgreSQL's files without WAL](design/postgres/postgres-files-without-wal.md)
- [WAL records above the batch size](design/postgres/postgres-large-records.md)
- [A page cache and read-ahead on compute nodes](design/postgres/postgres-page-cache.md)
- [PostgreSQL redo, one page at a time](design/postgres/postgres-redo.md)
- [Replay speed on real WAL](design/postgres/postgres-replay-speed.md)
- [Settings, backups, takeover and minor versions](design/postgres/postgres-settings-and-takeover.md)
- [Start time with old SLRU segments](design/postgres/postgres-start-time.md)
- [Proving that a primary continues the log](design/postgres/postgres-stream-continuity.md)
- [Automatic failover](design/postgres/automatic-failover.md)
- [A switchover shuts the primary down first](design/postgres/clean-switchover.md)
- [Recovery from a snapshot, on every minor release](design/postgres/postgres-recovery-from-snapshots.md)
- [PostgreSQL's metadata in the log](design/postgres/metadata-in-the-log.md)
- [Old WAL and slots on a node that starts empty](design/postgres/postgres-wal-history.md)

## Operations, tools and tests

- [The method of `bench`](design/operations/bench-method.md)
- [What the benchmark measures](design/operations/benchmark-conditions.md)
- [The checker](design/operations/checker.md)
- [The load generator](design/operations/load-generator.md)
- [Descriptors and extreme input](design/operations/input-limits.md)
- [Monitoring and live controls](design/operations/monitoring.md)
- [Health checks probe on request](design/operations/health-checks.md)
- [Protocol versions, and one previous release](design/operations/protocol-versions.md)
- [Ids that outlive their process or their log](design/operations/process-identity.md)
- [Sizing](design/operations/sizing.md)
- [Where roles are checked, and what TLS costs](design/operations/transport-security.md)
- [What the simulator covers](design/operations/simulator-coverage.md)
- [A process for each test](design/operations/test-runner.md)
- [Containers, and testing them without an engine](design/operations/containers.md)

## Measurements

- [The baseline](measurements/baseline.md)
- [Why the published figures moved](measurements/benchmark-variation.md)
- [Testing the fixes after commit 5d2b380, and their cost](measurements/correctness-fixes.md)
- [The independent check of the promises](measurements/fault-runs.md)
- [The full-rate runs](measurements/full-rate-runs.md)
- [The deployed run, with an archive](measurements/deployed-run.md)
- [Where the time goes on one machine](measurements/where-the-time-goes.md)
- [0.3.0 on a real disk, and on other workloads](measurements/real-disk.md)
- [Runs of releases 0.1.0 and 0.1.1](measurements/earlier-releases.md)
- [Other workloads against 2a70dea](measurements/other-workloads.md)
- [Comparing the replay policies](measurements/policy-comparison.md)
- [The standard runs on the new store, and the saturation guard](measurements/rated-load.md)
- [Sizing the rehearsal](measurements/rehearsal.md)
- [Earlier runs with many page servers](measurements/scale-out-runs.md). **Superseded** by [relays.md](design/log/relays.md).
- [Where the time goes on many machines](measurements/where-the-time-goes-on-many-machines.md)
- [Reads during single failures](measurements/single-failures.md)

## Reviews

- [A model's check of the changed tests, and of intermittent failures](reviews/changed-tests.md)
- [Models' tests of the fixes in 0.4.0](reviews/fixes-of-0.4.0.md)
- [Models' tests of the work on speed and limits in 0.4.0](reviews/speed-and-limits-of-0.4.0.md)
- [Code review](reviews/code-review.md)
- [A model review of the store's version 2 and the robustness fixes](reviews/second-model-review.md)
- [A model's review of the store's format version 5](reviews/store-version-5.md)
- [A model's test of PostgreSQL's metadata on real processes](reviews/postgres-metadata-test.md)
- [A model's test of automatic failover](reviews/failover-test.md)
- [A model's final check of the PostgreSQL promises](reviews/postgres-final-check.md)
- [The checks of 0.3.0's safety fixes](reviews/safety-checks.md)
- [A model's test of versions that a copy takes from its peer](reviews/peer-versions-test.md)
- [A model's test of the commit path, skipped records and hint bits](reviews/commit-path-test.md)
- [What deletes, trims or overwrites](reviews/deletions.md)
- [Faults that other page servers have had](reviews/known-faults.md)
- [A model's test of moves, forced recoveries and the archive](reviews/moves-and-recoveries.md)
- [A model's recorded check of the promises to native clients](reviews/recorded-check.md)
- [A model's test of transactions and caches on real processes](reviews/transactions-test.md)
- [A model's test of hedged S3 requests, `log recover`, subscriptions and containers](reviews/archive-access-and-recovery-test.md)
- [A model's test of announced truncations, full page servers, slow CPUs and read turns](reviews/pushback-test.md)
- [Open bugs and leads](reviews/open-bugs-and-leads.md)
- [Suspicions about PostgreSQL that lost no data](reviews/postgres-promotion-leads.md)
- [Intermittent failures of the PostgreSQL tests](reviews/postgres-test-races.md)
- [Page changes that PostgreSQL does not log](reviews/postgres-unlogged-changes.md)
