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

## Tests that were weakened before 5d2b380

| Commit | Now |
|---|---|
| 7cfb7a2, 7ca4933, ba05932, f0c7156, and the 168 MiB of the batch over 600,000 pages | Restored. |
| 11f2cbf | The flood that it hid is fixed, and the test counts the lines. |
| The test of a lagging worker's pressure | As strict: the exact value, ahead of the next page. |
| bab0670 | **Still weaker.** Tests that fill the log require progress within 60 s, not the whole load, and the descriptor test waits for a leader. The old forms measured the machine's speed, and sampled one instant. |

## Intermittent failures

The cluster tests that are new since 092edbd ran repeatedly on four cores of an overloaded machine.

- Two tests compared a migrated store of 4,096 shards, at several round trips for each. That took 25 s, and exceeded the timeout in
  7 of 20 runs. They use 16 shards now. A real upgrade pays the same cost for each shard, also for an empty one.
- `batch_that_takes_seconds_to_replicate_is_saved` failed twice at a load of about 250 on 32 cores, once while handshakes between the replicas timed out for half a minute.
  No race was found, and the test is unchanged. It takes 8 s on one core (33 runs), and 26 to 39 s when eight runs share one.
- `leader_that_clients_cannot_reach_hands_over` failed in 5 of 36 loaded runs. Writers report a partition for 0.4 s and then append through a follower,
  so a leader that misses those reports rightly stays. The test now replaces its writers every 5 s. It no longer requires that the first reports cause the handover.
- `read_back_waits_for_the_rebuild_of_a_destroyed_only_copy` once checked 6,000 reads or fewer. Another run checked 6,609, after 249 had failed in its fault, so
  about a second of further failures is enough. That cause is not confirmed, and the limit is unchanged.
- Forced races that changed no outcome: an append before, at and after the first check of `archive claim`, and a page server that lacks the batch in a forced recovery.
- `nodes_restart_with_a_configuration_that_has_no_current_replica_address` failed in 1 of 24 loaded runs. A replica whose configuration has no peer's current
  address restarts as relocated, and reports `archive_diverged` if it checks the archive before a peer has confirmed it. The test sampled `status` once.
  **It is weaker now:** it waits for that one report to end, so it no longer shows this open bug. No fix was tried. A first guess, that the replica was killed
  before it owned the archive, was wrong, as a second model saw in the log.
- Two tests of migrated stores got `fenced` in one loaded run. They build two logs from one backup, which give out the same session id, and the first log's
  dropped writer was still repeating its close. They now close it first. That cause comes from reading: 40 loaded runs did not repeat the failure.
