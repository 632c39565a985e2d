# The checks of 0.3.0's safety fixes

Models ran these on one 32-core machine that other work kept at a load average of 45 to 130, so the times are upper bounds.

## The simulator

| Simulation | Result |
|---|---|
| `--moves`, 10,000 seeds at d07e2321 and at eb29e0ed | No violation in 12,745 forced recoveries, 12,805 moves, 3,923 copies and 3,954 lost archives |
| `--failover`, 10,000 seeds at d07e2321 | No violation in 53,811 takeovers. A repetition at eb29e0ed was stopped unfinished after 200 s. |
| The whole cluster | 10,000 seeds ran on the cores of 1770c04f, with the corrected reader. Four failed an outdated check, and pass with its correction. 1,801 seeds then passed at eb29e0ed. |

An optimized build takes about 0.7 s of CPU time for a seed of the whole cluster. It aborts at a violation, so each seed ran in its own process.
`moves.rs` requires the planted bugs `ServeAtAnyAddress` and `ServeBeforeOwnerChange` to be caught, and `seeds.rs` `IgnoreOriginTerm`.

### Failed seeds

Any change to a core gives a seed another run, so these repeat only at their commits.

| Seeds | Symptom | Cause and fix |
|---|---|---|
| 1,967 and 3,844 at d07e2321 | No progress | [A bug of the forced recovery](../bugs/log/bug-forced-recovery-counts-superseded-proofs.md). |
| 2,605 at d07e2321 | A read fails beside a healthy copy. | **The simulated reader was wrong.** A forced recovery lost shard map 6, and the new epoch reached another map 6. The reader compared only versions, so it asked a paused and a drained server. The client prefers the current epoch's map. Both now call `ShardMapId::supersedes`, and the seeds of CI must reach a reused version. |
| 2,537, 3,353, 5,041 and 8,657 at 1770c04f | A worker has less history than the horizon. | **The check was outdated.** With an archive, a worker drops history once a writer has waited a second for memory. The check now allows that only with an archive, and while under a quarter of the store's memory is free. |

The first guess for seed 2,605 was the client's round, which waits for a silent copy for `position_wait_timeout` and one more second before it looks for a newer map.
That is so, but no newer map would have come. A drained server also refuses an unreceived position as `not_yet_received`, not as `wrong_server`. Both only delay a client with an outdated map.

## The reproductions of earlier bugs

169 of 178 scripts passed on the release build of 1770c04f. The six that overload a cluster are not counted.
The passes include the unlogged BRIN index on PostgreSQL 18.1 and the full XFS, which had given no verdict before. Six scripts fail on 0.2.0 and pass now: a `noexec` volume, S3 without a CA bundle,
`PGSERVICE`, a silent archive, and a promotion's log file and synchronized slot.

| Scripts | Cause | Covered by |
|---|---|---|
| A claim that is unseen in an outage, one with a shared address, and one that does not fence | `archive claim` is gone. | `old_replicas_store_their_refusal_across_outages_and_changes_of_their_file`, `replica_that_stays_follows_no_edit_of_its_file`, `copy_at_other_addresses_serves_nothing_with_any_archive` |
| A move back to an outdated mark | It moves a replica without a quorum, which is now refused. | `former_directory_with_its_mark_elects_no_lagging_replica` |
| A foreign store of 0.1.0 | It runs nodes of 0.1.0 beside current ones, which is now refused. | `upgrade_refuses_the_store_of_another_cluster_while_the_other_copy_is_down` |
| A promotion that fails in an outage of the archive | The promotion no longer needs the archive, and succeeds. | `promotion_drops_the_slot_files_of_an_earlier_attempt` |
| A promotion at a WAL page's end | It waits for old bytes in a read node's WAL, which has had none since before 0.2.0. | `read_node_has_no_old_bytes_after_the_end_of_the_log`, `promotion_ignores_old_bytes_between_the_end_of_the_log_and_of_its_page` |
| A large batch within `memory_limit` | **A regression,** [now fixed](../bugs/store/bug-archive-index-races-worker-for-memory.md). | `index_of_the_archive_takes_no_memory_that_a_large_batch_needs` |
| `pg_basebackup --slot` | **Still a known issue.** | `stream_accepts_a_primary_whose_slot_is_at_the_end_of_the_backup` |

On 4b2f7c06, with an earlier Python client, 169 passed too. The large batch passes, and the script in which every replica lacks one segment failed. Repeated, it fails in most runs, also on 1770c04f.
It deletes the second file by name, and files are reused after a trim. By the replicas' message, it had deleted the newest segment of each, the only one left. They then refuse to serve, as the runbook says.

## The losses and wrong answers of 0.2.0

Each test below exists, and none is an expected failure. A dagger marks one that was an expected failure in 0.2.0 under that name, or whose script fails on 0.2.0.
The others were not run against 0.2.0. "Fault model" is [that section](../../docs/architecture.md#outside-the-fault-model).

| Case | Test or sentence |
|---|---|
| A trimmed log without PostgreSQL's metadata | † `trimmed_log_outlasts_the_archive_and_every_directory` |
| Older disks | † `older_disks_give_no_position_once_a_late_page_server_has_reported`, `older_disk_gives_no_position_once_a_late_writer_or_worker_has_reported`, `continuations_of_the_same_older_disks_never_share_a_term`. Without any witness: fault model. |
| Replicas that serve in an outage of the archive | `copy_at_other_addresses_serves_nothing_with_any_archive`. An exact clone, and a false statement: fault model. |
| An unfenced only replica | `only_replica_commits_its_move_and_stops`, `only_replica_without_an_archive_starts_beyond_loopback_only_if_that_is_allowed` |
| A witness on the data's mount | † `replica_begins_no_log_if_it_could_write_only_to_the_missing_mount` |
| A claim from a clone, or from a former directory | `copy_takes_the_archive_only_in_a_new_epoch_after_the_old_replicas_have_stopped`, `former_directories_of_every_replica_elect_no_leader` |
| A rebooted survivor without a shard map | † `old_page_servers_are_not_taken_for_lost_if_all_are_replaced_after_a_reboot` |
| Snapshots that name no log | † `snapshot_of_replaced_wal_is_skipped_before_any_node_has_started`, † `late_snapshot_of_lost_wal_is_skipped_although_it_names_no_primary`, `late_snapshot_of_lost_wal_is_skipped_after_the_upgrade` |
| A deleted manifest of a shutdown | † `deleted_snapshot_of_a_shutdown_empties_no_unlogged_table` |
| Unverified snapshots | † `export_refuses_an_incomplete_snapshot_without_the_log_before_it` |
| Foreign files of 0.1.0 | The changelog's data that may already be wrong |
| A copy from a server of 0.1.x | `node_of_0_1_0_is_refused_with_both_versions`, `node_of_0_1_1_is_refused_with_both_versions` |
| 32 spare files | `missing_oldest_segment_of_a_long_version_1_log_is_damage` |
| An import without a manifest | Fault model |
| A shortened relation file | † `relation_file_that_loses_its_newest_pages_stops_the_node`. If a statement follows: fault model. |
| Zeroed WAL after an import | † `zeroed_wal_page_is_refused_after_an_import` |
| The WAL of slots | `promotion_returns_only_after_the_node_has_copied_the_wal_of_its_slots` |
| The history of a busy file | `history_has_every_version_of_a_busy_file` |
| Unindexed named objects | † `restore_copies_an_unlisted_object_of_an_earlier_release_or_fails`. If all are lost: fault model. |
| A repair or a retried upload by a replaced log | `repair_by_a_replaced_log_overwrites_no_segment_of_the_owner`, `late_segments_of_a_replaced_log_stop_no_upload_rebuild_or_restore` |
| A restore that writes to its source | `restore_leaves_a_damaged_copy_in_its_source_unchanged` |
| A signal in a stalled first start | `sigterm_during_a_stalled_first_start_keeps_the_stock_servers_files` |
| `end-stream` beside a stalled node | `end_of_a_stream_fences_a_stalled_takeover_before_it_deletes_its_state` |
| A renewal behind reclaimed history | `renewal_moves_no_lease_behind_what_every_worker_has_reclaimed` |
| A cache that outlives its epoch | `client_fails_in_the_next_epoch_until_the_program_accepts_it`, `condition_of_another_epoch_is_refused` |
| `PGSERVICE` on a read node | † `read_node_follows_despite_recovery_settings_and_libpq_variables` |
| A promotion moves the server's log | † `logs_in_a_subdirectory_stay_on_their_node` |
| A promotion invalidates a synchronized slot | † `first_feedback_of_a_standby_survives_a_failover_without_a_checkpoint` |
| A dead primary looks healthy | `dead_primary_fails_status_and_a_stopped_one_is_a_warning` |
| Deletions on a weaker proof | `wrong_bytes_for_20_seconds_during_replay_destroy_no_page`. Beyond 30 s: fault model. |
| A promoted node skips the synchronous standby | `first_commit_after_a_promotion_waits_for_the_synchronous_standby` |
| `xlog write request ... past end of log` | `primary_survives_a_switch_record_that_ends_its_segment` |
| A revoked page server | `suspended_runtime_accepts_no_reply_of_a_revoked_node` |

## The main job

| Run, in memory, on the release build of 1770c04f | Result |
|---|---|
| `demo` | 580,368 pages and 1,847,258 records were right, and no read failed. It missed its latency goals. |
| `demo --postgres` | Both nodes had all 14,917 transactions. |
| month-end.toml with faults/mixed.toml, `--scale 0.005 --time-scale 0.1` | 579,835 pages and 1,846,525 records were right. 533 reads failed. The wiped server took 22 s to be in sync. |

**All 533 reads began in the second in which the schedule kills every node.** The first page server listened again about 2.1 s after the kill, and was current 0.1 s later. A read of `bench` times out after 2 s,
so those of the first 0.4 s failed: 514 on a refused connection, and 19 on a server that was catching up. The other five faults failed no read.
A run at d07e2321 had 372 such errors, but its time series was not kept.

At eb29e0ed every answer of all three runs was right again: 580,368 pages, 8,898 transactions and 580,199 pages. The last run failed 169 reads, all in that same second.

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
