# The checks of 0.3.0's safety fixes

A model ran these on one 32-core machine that other work kept at a load average of 60 to 130. Only the reproductions used a release build, so the times are upper bounds.

## The simulator

At d07e2321:

| Simulation | Result |
|---|---|
| `--moves`, 10,000 seeds | No violation in 12,745 forced recoveries, 12,805 moves, 3,923 copies and 3,954 lost archives |
| `--failover`, 10,000 seeds | No violation in 53,811 takeovers |
| The whole cluster | Seeds 1,967 and 3,844 found [a forced recovery without progress](../bugs/log/bug-forced-recovery-counts-superseded-proofs.md), and pass with its fix. 4,450 seeds passed, 2,700 of them with that fix. Seed 2,605 [fails a read](open-bugs-and-leads.md#page-servers). The machine did not allow all 10,000, which need about 2.5 hours of CPU time in a test build. |

## The reproductions of earlier bugs

170 of 184 scripts passed on b4d03ad8. The others:

| Scripts | Cause |
|---|---|
| Three that run `archive claim` | The command is gone. The simulator's `moves::scenarios` have their cases. |
| A move back to an outdated mark | It moves a replica without a quorum, which is now refused. See `former_directory_with_its_mark_elects_no_lagging_replica`. |
| A foreign store of 0.1.0 | It runs a node of 0.1.0 beside current ones, which is now refused. |
| A promotion that fails in an outage of the archive | The promotion no longer needs the archive, and succeeds. |
| A reboot with one lost replica | It tries `force-recover`. The remedy is `log recover`, which `power_loss::` tests. |
| A `noexec` volume, S3 without a CA bundle, and a restart in an overload | They failed, and passed once each on d07e2321. |
| `pg_basebackup --slot` | A known issue. |
| A promotion at a WAL page's end, an unlogged BRIN index, and a full XFS | No verdict, as on 0.2.0: the set-up missed its trigger, or lacked PostgreSQL 18.1 or a program. |

## The main job

| Run, at d07e2321 | Result |
|---|---|
| `demo` | 571,024 pages were right. It did not hold its load. |
| `demo --postgres` | Both nodes had all 6,573 transactions. |
| month-end.toml with faults/mixed.toml, `--scale 0.005 --time-scale 0.1` | 579,996 pages were right. 372 reads failed, on page servers that were down, catching up or warming up. The wiped server took 68 s to be in sync. |

## Automatic failover at full length

Three nodes ran with three log replicas, two page servers and a mock S3 service. Clients on every node wrote a counter, a ledger and transfers, read with `'latest'`, and consumed a logical slot.
The checker required every acknowledged commit, their real-time order, no stale read, and a slot that skipped nothing and never passed the position that its consumer had confirmed.
Routing rules for each node's account made the partitions.

**493 failovers** with `--failover-after 1s` had no violation in 12,513 commits and 3,001 reads. In 291 of them the log's leader was killed, a replica was paused or the archive was silent too.

| Fault of the primary | Count | Median and maximum seconds to the next commit |
|---|---|---|
| Kill | 126 | 1.47, 2.29 |
| Pause of the agent | 63 | 1.45, 1.94 |
| Pause of PostgreSQL | 58 | 1.80, 2.85 |
| Partition from everything | 63 | 1.49, 2.88 |
| Partition from the page servers | 60 | 2.66, 3.07 |
| SIGTERM | 74 | 1.83, 3.68 |
| Switchover | 49 | 0.60, 2.43 |

A second run with more switchovers had 99 further failovers and no violation. One other round [had no failover](../bugs/postgres/bug-forwarded-renewals-keep-cut-off-primary.md).
The partition from the page servers also cut the node off from one log replica.

- Seven further switchovers were refused, because a node that had restarted within 3 s counted as two of that name. That is fixed.
- If only the postmaster is stopped, its sessions keep committing, which counts as a sign of life. It was replaced after 31 s, four times of four.
- With the default timeout, a partition from the page servers took 4.7 s at the median of three, and 6.3 s at most. b4d03ad8 had not failed over after 120 s. Pauses of all page servers for 3, 5 and 10 s caused no failover.

**A saturated primary.** In 30 minutes with 48 pgbench clients, 192 kills of the log's leader and a write cap that alternated between 20 and 300 kB/s, there was no failover and no violation in 37,046 checked commits.
The run did not record the pushback. A first attempt ended when `dev up` did not return, probably because it ran before the killed replica had exited.

**Ten minutes of a silent archive.** 382 rounds of DDL, `ALTER SYSTEM` and two checkpoints took 1.06 s at the median and 1.38 s at most, and a slot decoded 23,913 commits meanwhile.

## Restores and earlier times

The model had written neither feature.

| Test | Result |
|---|---|
| `--at` and `--before-xid` against stock recovery, with subtransactions, prepared and aborted transactions, DDL and 20 MB records | All 30 targets had the same rows, through `start`, `restore` and `branch create`, from a compute primary and a stream, and 8 of them from a dead source. |
| `postgres commits` | It listed every committed one of 6,342 transactions, and no aborted one. |
| Restores from a live source with `retention = "2s"`, a read-only one, one of 0.2.0 and an incomplete one, with kills of the command and of nodes | No append was acknowledged without a pin or a whole copy, and no page was wrong. |
| `branch delete` of a started restore's pin, on a machine without that restore's directory archive | **It succeeded.** After acknowledged writes, the source expired the position and the copy did not complete, in two runs of two. The command now refuses that. |

## Reviews

| Subject | Finding |
|---|---|
| 76fdb7fd, a promotion that stays pending | The repeated attempt accepted settings that it had itself lowered. [Both mechanisms are replaced](../design/postgres/automatic-failover.md#a-promotion-and-the-settings-of-its-predecessor). |
| The shard check of `archive create` | Without a leader it chose a shard map by its epoch, which is random; it now uses the version. If a shard has lost every copy and the archive, it refuses for good. That stays: a new archive could never be restored, and the shard's lag stops writers anyway. |
| [The history id of a read](../design/client/history-key.md#review) | No error. |

## Changed tests

| Test | Change |
|---|---|
| `log_gives_no_position_after_every_replica_lost_its_newest_segment` | It accepted any error. It now requires a retryable one, three stale replicas, `no_leader`, and the advice to restore. |
| `stalled_promotion_spares_a_primary_that_uses_its_higher_capacity` | It accepted any error. Its replacement requires the refusal's message and two running nodes. |
| `stalled_promotion_replaces_a_primary_with_higher_capacity_settings` | Merged into that test. The promotion is now refused, as it is without a stall. |
