# Models' tests of the fixes in 0.4.0

Models that had written none of a change read it, tried to break it on real processes for 20 to 30 minutes, and judged the existing tests that it changed.
Three others first searched 0.3.0 for about 40 minutes each, and found 27 bugs. The machine was overloaded throughout, so nobody judged speed.

## Attempts to break the fixes

| Part | Finds | Found nothing in |
|---|---|---|
| Clients, name resolution, certificates | 3, of which 2 regressions | 8,808 transfers and 263,421 ordered appends under 30 faults; 6,240 conditional appends against a model; 162 exits on Python 3.11 to 3.13 |
| Lost records and forced recoveries | 5, of which 2 regressions that lost data | Five recorded runs with 261 faults; 746 crashes and reboots without false evidence; 190 forced recoveries, interrupted or with mixed releases |
| Branches and the archive's reader | 9, of which 4 regressions | 47 random branches and restores; 92 faults of single objects; 55 concurrent duplicate commands |
| PostgreSQL | 6, of which 3 regressions | 5,019 random statements through 16 changes of primary; 27 switchovers; 1,998 `'latest'` reads; a soak with 33 faults |
| Page servers and placement | 4, of which 2 regressions | 13 runs with disk faults and 511,619 checked pages; 6 runs of placement, three in an upgrade |

Each find has a file in [bugs](../bugs/README.md) or a [known issue](../../docs/known-issues.md). No second model has tested the fixes of these finds, or those of the health checks and the compute node's supervisor.

## Changed tests

| Test | Verdict |
|---|---|
| The mock cluster, the conflict tests' helpers, the PostgreSQL tests' imports and helpers, the simulators' recovery steps | As strict: only set-ups changed. |
| `c/test_calls.c` | Stricter, but it had lost its renewal at an explicit position. |
| `position_at_a_time_is_never_late_with_whole_second_timestamps` | Stricter: its last case had asserted the late answer. |
| `claim_keeps_the_segments_of_0_2_0_after_the_loss_of_their_owner` | One assertion is inverted, since no replica of 0.2.0 can run. |
| `term_has_no_history_id_during_an_upgrade`, `primary_writes_images_until_the_cluster_is_upgraded` | Deleted with the code for running nodes of 0.2.0. Justified. |
| The upgrade tests of a 0.2.0 primary and read node | They assert the archive's refusal, and the log's by a raw request and a paused node. |
| `page_server_with_records_of_a_lost_log_is_named` | As strict. It had asserted that an ended epoch's server stops the log. |
| `returning_replica_keeps_a_last_batch_*` | Inverted with its fix: appends now wait while that replica runs, which costs availability. |
| Six tests of `archive create`, and `new_archive_ignores_a_late_manifest_of_the_lost_one` | **Narrower.** They omit `is_imported`; one new test covers `false`. |
| The tests of pins, branch deletion, owners and the archive's damage | As strict or stricter. |
| The store's tests of wrong bytes and random histories, and `unreachable_shard_keeps_its_replaced_copy_and_delays_no_other_drop` | As strict or stricter. |
| `lasting_damage_of_many_pages_delays_replay_only_once` | **Weaker.** It was deleted with the damage marker, and had asserted that a lost page's records are released. That hid a regression. |
| The simulator's checks of page servers | The allowances for low memory and slow settling are gone. A read during wrong bytes may be refused as `corrupt`. `history_checks.rs` was not read. |

Only their authors have judged these:

| Test | Change |
|---|---|
| `upgrade::` tests of refusals, native data and lost snapshots; the log's `cluster_version` test | The previous release is 0.3.0. A replica's replacement no longer waits for an upgraded majority. |
| `import_refuses_a_shortened_relation_file`, new in this release | Its cut had removed only an empty page, so it expected a false refusal. The set-up changed, and the assertions did not. |
| `node_skips_a_snapshot_of_replaced_wal_before_the_owner_has_changed` | It checks the listings, but no longer loads the snapshot, which would now ask a leader. |
| `loaded_cluster_upgrades_one_node_at_a_time` | It failed in three runs at a load average of 150 to 300, with reads that starved workers refused. It now runs alone, and 0.3.0 is built with optimization. Its load and assertions are unchanged, and the refusals are a known issue. |
| `started_cluster_refuses_an_archive_that_was_imported_afterwards` | It failed once, when it killed the cluster before a follower had served. It now waits for that, and the remaining window is a known issue. |
