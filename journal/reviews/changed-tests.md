# A model's check of the changed tests, and of intermittent failures

A model that wrote none of these changes compared each test that was changed or removed after 092edbd with its earlier form.
[second-model-review.md](second-model-review.md#changed-tests) has the changes before 5d2b380. The verdicts come from reading.

## Changes after 092edbd

| Change | Verdict |
|---|---|
| 213a853, which stops every other copy before a read must fail | As strict: a third server may rightly answer that read. |
| A refused migrated store's second start | **Was weaker**: any exit passed. It must name its cause again, and the server itself is asked for the page. |
| The log's test disk, which had forbidden every removal of a file | **Was weaker.** It now allows one only after a failed read. |
| A migrated store beside its peer | One shard in place of 16, with 2,001 pages in place of one. The fixture of 0.1.0 has 64 shards. |
| The simulator | Stricter: seed 24 runs with the others. The new calls are modelled, and no check was removed. |
| Store, archive, WAL framing, controller and mock cluster | As strict or stricter. The follower's unit tests now use the `eager` policy, on which none of their assertions depends. |
| `assert_refused` of the archive's owner | As strict. It repeats the call until the error names the cause, and no call may succeed. |
| The filler of a page server's disk; memory pushback before truncations | As strict. The disk is at least as full. |
| A read node's start inside subtransactions; a version 1 store without its log; a trimmed resend; a batch that no index can hold | The behavior changed with a fix, and the test asserts the new one. A start's timeout has its own test. |
| Stream tests' backups | They avoid `pg_basebackup --slot`, whose bug keeps its expected-failure test. |
| Other PostgreSQL tests: damaged chunks, decoding snapshots, paused WAL flushers, a longer `history`, imports in a child process, reserved ports | As strict. Only their set-ups changed. |
| Python known issues that became Rust tests | As strict, but equal shares and the freed page table are now tested without real processes. |

## A second check of later changes

Another model, which wrote none of these changes, judged them.

| Change | Verdict |
|---|---|
| 90617ba, a handover after the writers' partition | **Was weaker**: one of twelve rounds of reports may cause the handover. `reports_before_the_writers_change_their_route_cause_a_handover` now requires the first round to, in simulated time. Real processes cannot require that, because a leader that is short of CPU ignores reports by design. |
| 3a2b27d, one target `cluster_id` for repeated restores | As strict. A resumed restore keeps its `cluster_id`, and no assertion changed. |
| 4f6108c, one session for each fence | **Was weaker**: both fence tests passed without `retry_takeover`'s loop. `start_repeats_a_takeover_that_fails_after_its_fence` and its twin for a promotion fail without it. |
| def0f19, a writer's close before its log is rolled back | As strict, and its cause is right: see below. |
| e3ecd7e, cleared statistics in `import_refuses_a_source_that_changes_or_is_incomplete` | As strict. No assertion changed, and `import_refuses_an_emptied_relation_file` covers the case with statistics. |
| 1066793, a shared position in a store's comparison | **Had no test.** `comparison_of_a_migrated_store_does_not_wait_for_a_commit_for_each_shard` times out without the fix. |

The same model read the tests that others changed after def0f19.

| Change | Verdict |
|---|---|
| `running_replica_does_not_confirm_a_majority_that_has_moved_after_an_announced_move` | It checks the stored addresses and one refusal of each replica, in place of 60 s of refusals. As strict for the cause, since only a change of those addresses could end the refusal. |
| `clone_of_the_only_replica_does_not_own_the_archive`, the claim of a stopped replica's archive, the unmounted archive of a survivor, and the witness on a missing mount | Stricter: most name the refusal and then run its remedy. The witness's remaining case keeps an expected-failure test. |
| `old_process_of_a_replaced_only_replica_acknowledges_nothing` | As strict. It omits a command that now refuses, and that refusal has its own test. |
| `stalled_promotion_replaces_a_primary_with_higher_capacity_settings` | Stricter: the promotion must succeed, with the replaced primary's rows. |
| Claims that now pass `--accept-loss-after=0`; forced recoveries without an archive, or with a replaced page server | The behavior changed with a fix. Each new refusal has a test, and so has a claim without the option. |
| The prepared sequence's repair; `status` after a restart with outdated addresses | As strict, and restored. |

A third model read the second's own edits. 089b2e9, ddac312, 34309f9, 9666e54 and 9b2726d check as much as before, or more, except that 089b2e9 no longer needs
80% of its reads to be answered. 23e28b3 limits batches in place of time. Since 28a3897, `leader_that_receives_an_upload_is_not_reported` needs only one upload without a report.

## Tests that were weakened before 5d2b380

| Commit | Now |
|---|---|
| 7cfb7a2, 7ca4933, ba05932, f0c7156, and the 168 MiB of the batch over 600,000 pages | Restored. |
| 11f2cbf | The flood that it hid is fixed, and the test counts the lines. |
| The test of a lagging worker's pressure | As strict: the exact value, ahead of the next page. |
| bab0670 | **Still weaker in time.** Tests that fill the log must save 4 MiB in each 60 s, not the whole load, which measured the machine's speed. The slowest step of ten loaded runs took 3 s. The descriptor test is as strict: it saves 40 MiB during the flood, and neither form forbade an election. |

## Tests that were relaxed after a failure, before 0.2.0

A model that wrote none of these changes restored each or judged it, once [each test had its own process](../design/operations/test-runner.md).
These verdicts replace the earlier ones on this page.

| Commit | Relaxation | Now |
|---|---|---|
| d1d183b | 16 shards in place of 4,096 | **Restored.** Since the comparison shares a position, both tests take under 3 s. |
| 3784fff | Up to 13 minutes until the log is trimmed | **Restored** to 60 s. The slowdown did not recur: on two cores with eight busy loops, the slowest of 151 appends of 4 MiB took 0.8 s. Its cause is unknown. |
| 089b2e9 | One answered read in place of 80% | **Restored, except for speed.** 80% of the reads must be answered, time out, or wait too long for their position. Refusing them no longer passes. |
| 32e806e | An upload is repeated until one causes no report | **Stricter.** A report fails the test unless the proxy measured a stall of over 50 ms in that upload. In 60 runs on one core with up to six busy loops, no upload was repeated. |
| a7d67a0 | The row locker ignores a lock timeout | The timeout is right, since that statement can deadlock with the workload. But a run could pass without a multixact. **Stricter:** the test ends with a lock and an update that must succeed, and checks that a multixact exists. |
| 23e28b3 | 1,500 batches in place of 60 s | **Accepted.** The resource is used up by batches, not by time. 60 s allowed up to 2,400, and each batch still has a timeout. |
| 34309f9 | 60 s for each 4 MiB until the log is full | **Accepted.** A limit on the whole load is a speed goal. These tests assert the state at the limit, and a stopped writer still fails them. |
| 90617ba | New writers every 5 s until the leader hands over | **Accepted.** A leader that is short of CPU ignores reports by design. A test in simulated time requires a handover after the first reports, and `lone_writer_that_cannot_reach_the_leader_appends_through_a_follower` requires writes without one. |
| de88a3c | Stream tests avoid `pg_basebackup --slot` | **Accepted while that bug is open.** They follow the manual, and its expected-failure test forces the race that they only met by chance. |

## Changes after 0.2.0

The same model read the changes of other models to these tests. The verdicts come from reading.

| Change | Verdict |
|---|---|
| The store's random histories accept `Unreadable` after a checksum mismatch | The behavior changed with a fix: replay now suspends for 30 s, and such a read is refused. No wrong page passes. Stricter without injected errors, where `Unreadable` was accepted. Two new tests require that no page is lost, and that the delay ends. |
| The simulator allows 45 s more to settle | Only for a server that is behind with unrepaired damage, which is that same delay. The seeds are the same, and must reach three more paths. |
| Two PostgreSQL tests confirm the primary's lease through a file | As strict for their subjects, an invisible commit and a retained page. They must query a primary that cannot reach the log, which the lease now forbids. `replaced_primary_answers_no_query_although_the_archive_knows_no_successor` does not use the file. |
| The consensus tests have no epoch lease | As strict. They time consensus, and their limits are unchanged. |
| `step_settles_at_85_percent_of_the_bound_and_drains_afterwards` gives reads 15% of the core, not 30% | **Narrower.** A busier core now keeps slack by design, and a new test covers its slowdown. No test says where the old load settles. The test of a disk's quota is stricter, with three quotas. |
| Older disks with a late page server; a witness on a missing mount; replaced page servers; zeros after an import | Stricter. Each expected failure became a test that names the refusal. The witness's test now uses a really read-only directory. |
| The tests of `archive claim` and of moves without a log entry are deleted | Those mechanisms are gone. By their names, new tests cover copies, former addresses and moves in turn and at once. [They were compared later](#the-deleted-tests-of-claims-and-moves). |
| Expected failures for an emptied table without statistics, and for a store of 0.1.0 that was rebuilt from a foreign one | **Deleted without a fix**, as undetectable. Both behaviors remain, and no test shows them. |
| `ALTER SYSTEM` in an archive outage, and lost SLRU segments | The set-ups changed, because the log now holds small metadata. |
| The log fixtures of 0.1.0 get a `location.toml` | The same model's own change, so it is unchecked. No assertion changed, and `stored_data_of_0_1_0_opens` has no such file. |

Three failures of loaded runs were errors in tests. That model fixed them, and changed no assertion.

- `node_cannot_speak_for_another_node` built a message without the proofs that are now required. A replica must decode a message to learn its sender, so it refused this one as invalid.
- `trimmed_log_outlasts_the_archive_and_every_directory` chose its position before the new archive had a snapshot of every shard. It now waits for that.
- `assert_replica_holds` subscribed at a restarted follower that had not checked the archive yet. It now waits for that check.

`untrimmed_log_outlasts_the_archive_and_every_directory` failed once, because a start succeeded without `end-stream`. That is right if the primary has logged its first snapshot
before it is killed. The test now reads the log's record and requires the matching outcome, and a second test waits for the snapshot. No other model has checked this change.

## Intermittent failures

`append_until_log_is_trimmed` once exceeded its 60 s on a host with four runnable threads for each core, while apply lag limited its writer to under 1 MB/s.
Its 48 MiB take 1 s otherwise, and the slowdown was not repeated. It now allows 60 s for each 4 MiB, and then 60 s for the trim. **That is weaker in time**, and no other model has checked it.

The cluster tests that are new since 092edbd ran repeatedly on four cores of an overloaded machine.

- Two tests compared a migrated store of 4,096 shards, at several round trips for each. That took 25 s, and exceeded the timeout in
  7 of 20 runs. They use 16 shards now. A real upgrade pays the same cost for each shard, also for an empty one.
- `batch_that_takes_seconds_to_replicate_is_saved` failed twice at a load of about 250 on 32 cores. In the one kept log, all three links timed out at once while the replicas ran.
  Its proxies shared a process with the other tests, whose [forks block every thread](postgres-test-races.md#forks-of-the-test-process). Beside 30 other tests it took 18.6 s there,
  and 8.5 s in a process of its own, where it now runs. Its limits are unchanged.
- `leader_that_clients_cannot_reach_hands_over` failed in 5 of 36 loaded runs. Writers report a partition for 0.4 s and then append through a follower,
  so a leader that misses those reports rightly stays. The test now replaces its writers every 5 s. It no longer requires that the first reports cause the handover.
- `read_back_waits_for_the_rebuild_of_a_destroyed_only_copy` checked 6,000 reads or fewer. In the other tests, the final reads of two copies alone reach that minimum. With one copy,
  80% of the load's reads also had to meet their timeout. It now has twice the pages, and requires a check of every page and of every answered read.
  Like the other fault tests, it sets no minimum share of answered reads.
- Forced races that changed no outcome: an append before, at and after the first check of `archive claim`, and a page server that lacks the batch in a forced recovery.
- `nodes_restart_with_a_configuration_that_has_no_current_replica_address` failed in 1 of 24 loaded runs. A replica whose configuration has no peer's current
  address restarts as relocated, and reports `archive_diverged` if it checks the archive before a peer has confirmed it. The test sampled `status` once.
  The bug is fixed (../bugs/store/bug-missing-confirmation-taken-for-conflict.md), and the test samples `status` once again. It passed 60 of 60 loaded runs. A first guess, that the replica was killed
  before it owned the archive, was wrong, as a second model saw in the log.
- Two tests of migrated stores got `fenced` in one loaded run. They build two logs from one backup and its high-water mark, so both have one epoch and term, and give out one session id.
  The first log's writer was dropped after that log had stopped. Each start of a node blocked the test's only thread for 3.5 s, so the writer's close raced with the second log's session. They now close it first.
  A restore or a forced recovery begins an epoch with other ids (`ids_of_a_lost_log_are_never_granted_again`), and a disk without its mark continues in one of 1,024 random terms.
  Ids can repeat only where saved log is lost within an epoch, which is the [known issue of older disks](../bugs/log/bug-history-known-2-two-older-disks.md).
- `idle_plaintext_connections_are_refused_before_descriptors_run_out` failed once, as the last result of a run that was then aborted and kept no output. **The cause is unknown.**
  It passed 24 runs on busy cores, and 30 with paused replicas.
- `forced_recovery_needs_only_the_page_servers_of_the_shard_map` and `read_back_waits_for_the_rebuild_of_a_destroyed_only_copy` each failed in a run with randomly paused replicas.
  Both found bugs, which are fixed: [a withheld shard map](../bugs/store/bug-early-server-change-withholds-shard-map.md) and [a cancelled re-replication](../bugs/log/bug-new-leader-cancels-rereplication.md).
- `lease_that_fills_memory_ends` timed out once at a load of about 200. It needs about 170 batches at any speed, with three commits for each, and almost used up its 60 s on a log
  disk with a delay of 60 ms. The failed run's log shows slow commits and no pushback. The limit is now 1,500 batches, fewer than 60 s allowed on an idle machine.
- The test of an engine's binary assumed that its lost batch was not archived. A delay of 6 s made it fail, so it now unmounts the archive for that batch.
- `start_that_fails_after_its_takeover_hides_nothing_of_a_later_stream_end` failed in 1 of 5 loaded runs, with a log that ended before the primary's shutdown. `stream_until_shutdown` took
  any `streaming` connection for the stream, which first compares WAL on two others. It now waits for the connection that holds the slot.
- `leader_that_receives_an_upload_is_not_reported` timed out once, while its proxies shared a process in which the start of a node took 3 to 4 s. The tests of slow uplinks now run
  in processes of their own, and passed 120 loaded runs, and 8 on one overloaded core. The timeout was not reproduced, so those stalls are only its likely cause.

## The fuzzer of control requests moved every replica

`no_control_request_crashes_a_node` failed in 4 of 5 runs, waiting for a leader. In the run that we inspected, all three replicas had moved to random addresses, in the
second in which `share_log_view` is fuzzed. A node's credential may report moves, and the test allows such roles to stop the service, but it needed a leader
for the next method. New methods had probably shifted its random numbers. It now sends the same moves last, after it has found a leader, and also to a new cluster.

Another model read this change and three others:

| Test | Verdict |
|---|---|
| That fuzzer | The old test was wrong. The new one is slightly weaker, since no other method follows a move. |
| The guard's model (1c3465e1) | The old cost was wrong. The new case is weaker: a log that takes 6 to 10% of a core is no longer asserted to be unthrottled. |
| `history_that_fills_memory_stops_writes_only_until_it_expires` | As strict. A new test covers the case with an archive. |
| `wal_that_the_cluster_never_had_is_an_error` | The old test was wrong, and the new one is as strict. |

## The last changes before 0.3.0

A model that wrote none of these changes read each, and wrote the restorations. No other model has checked those.

| Change | Verdict |
|---|---|
| 1770c04f, either survivor may start a new archive | The old test was wrong. The new one is as strict: both must accept the archive in the end. Neither checked an upload, which it now does. |
| bc566f38, two `page_cache` scenarios disable two rules at once | **Was weaker.** Two code paths now invalidate a visibility map page, and the scenario's five records for one such page let either hide a bug of the other. `scan_indexes_after_skipped_run` gives 24 map pages one record each, and fails without either rule. |
| 462f993c, the merged promotion tests | As strict. They require the refusal's message, a node that stays in recovery, and a primary that still commits. The promotion's success became a refusal with the fix. |
| d9b15dfe, the control fuzzer | **Was weaker. Restored:** in the new cluster, every call of the node's and the administrator's roles now follows the moves. |
| 1c3465e1, the guard's light log of 6% | **Accepted.** The 10% held only with a nominal cost that was 32 times too low, at which the real guard exempted 0.4%. The bound is tested from both sides: 6% is not slowed, and 45% gets 6 to 7%. |

Two tests failed in a CI run at a load of 150-190, and the model that traced them changed them:

| Test | Cause and change |
|---|---|
| `position_outside_the_retention_is_too_old_and_names_a_readable_one` | It took `log-start` as proof of deletion. A pass writes that first, then deletes the segments, and last the index's runs, which serve the position until then. With the pauses of f764eb1e between deletions, 4 of 11 runs got a page. It now waits until no segment and no run holds the position. The assertions are unchanged. |
| `batch_over_600_000_pages_stays_within_the_memory_limit` | One read's timeout of 60 s covered 4.9 GB of images, so it required 82 MB/s of a shared disk. That timeout now starts when replay has finished, and replay must advance every 60 s. It no longer bounds the total time of replay. The memory limit and the reads are unchanged. |

The simulator's check of a worker's oldest readable position changed too, by the same model, because [it forbade documented behavior](safety-checks.md#failed-seeds).

### The deleted tests of claims and moves

Names without a path are the simulator's `moves::scenarios`.

| Cases of 0.2.0 | Now |
|---|---|
| A copy or clone at new addresses takes the archive, also in an outage | `copy_at_other_addresses_serves_nothing_with_any_archive`, `copy_at_former_addresses_serves_nothing_and_lists_no_move` |
| Empty replicas of a copy, and their shard map | `empty_replica_of_a_copy_gets_no_log`, `empty_disks_do_not_begin_a_log_beside_an_owned_or_unreachable_archive` |
| A claim beside old replicas that run, have more log, or have other records | The recovery is refused while one answers, and otherwise needs both statements: `ownership::copy_takes_the_archive_only_in_a_new_epoch_after_the_old_replicas_have_stopped`. The simulator has no page servers and no `--accept-loss-after`. |
| The archive has more than the claimant | `recovery_is_refused_if_the_archive_has_more_than_the_copies` |
| The fence of old replicas, across restarts, addresses and URLs | `old_replicas_store_their_refusal_across_outages_and_changes_of_their_file`, `old_replica_that_reaches_no_archive_is_not_confirmed_by_refused_peers`, and that `ownership` test for the URL |
| Moves in turn during an outage | `replicas_move_in_turn_during_an_outage_of_the_archive_and_keep_their_epoch`. **No test has an archive that then returns at another URL,** but the owner no longer records addresses. |
| A majority moves at once, and one replica stays or is down | `replica_that_stays_follows_no_edit_of_its_file`, `replicas_move_at_once_and_back_in_new_epochs`, `table_of_a_later_epoch_supersedes_the_moves_of_a_lost_log`, `new_epoch_serves_only_once_it_owns_the_archive` |
| Former addresses and directories, and abandoned moves | `replica_returns_to_its_former_address_and_directory`, `former_directories_of_every_replica_elect_no_leader`, `start_at_wrong_addresses_changes_nothing` |
| The only replica's move and its old process | `only_replica_commits_its_move_and_stops` |
| A copy reads its own pages beside its original; a copy's log is trimmed past the original's archive | **Both were missing. Restored** as `ownership::forked_copy_reads_its_own_pages_and_takes_no_archive_behind_its_trimmed_log`. |
