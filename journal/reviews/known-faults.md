# Faults that other page servers have had

Each row is a fault from the public reports of Neon and Aurora, with the test that covers it here.
"Simulator" means that the seeded simulator draws the scenario.

| Scenario | Test, or why it cannot happen |
|---|---|
| A flush fails, the durable position advances anyway, the log is trimmed | `failed_sync_stops_the_server_and_loses_nothing`. A failed sync ends the process, and idle shards have no separate path. |
| Shards join one log reader from different positions; a batch is dropped | `subscribers_from_any_position_get_exactly_their_shards`, `a_frame_with_a_gap_other_shards_or_a_cut_entry_has_no_effect` |
| A cached version hides a newer image | `random_histories_match_the_model`; simulator, with a planted cache bug |
| A prefetched reply is reused after the page changed | `late_reply_to_a_cancelled_read_answers_no_other_read`. The client caches no page. |
| Reads time out behind ingest | `capped_replay_limits_writers_by_apply_lag`, `read_waits_for_its_position_without_blocking_others` |
| A background job blocks ingest | `stalled_commit_blocks_neither_indexing_nor_reads_from_memory` |
| Deep histories cost I/O, which starves the work that shortens them | `a_backlog_larger_than_memory_costs_a_read_two_runs_beside_its_image`, `disk_and_memory_use_level_off_behind_the_horizon`, `step_settles_at_85_percent_of_the_bound_and_drains_afterwards` |
| A stop-and-wait throttle | `overload_slows_writers_smoothly_to_capacity` |
| Old status makes the choice of log source flap | A worker leaves a replica that is behind a position which the leader has confirmed. A late confirmation is a lower position, so delay cannot cause a switch. For pushback: `late_and_lost_reports_cost_little_throughput`. |
| A shard that never reports blocks writers for good | `writers_stop_at_the_bound_without_reports_and_resume_with_them`, `silent_copy_leaves_unless_it_is_the_last`; simulator |
| A shard without records never advances | `server_without_records_stays_readable_and_holds_nothing_back` |
| One page gathers 50,000 records | `readers_share_the_replay_of_a_long_chain_and_old_positions_stay_cheap` |
| Index memory is unbounded; a crash during recovery | `small_records_on_many_pages_fit_in_memory_through_repeated_crashes` |
| Dirty memory grows behind a slow disk | `disk_that_is_slower_than_the_log_costs_bounded_memory`. Direct I/O leaves no dirty page cache. |
| A blank log replica votes | `wiped_replica_with_its_mark_loses_nothing` and its three variants |
| Old bytes past the log's end reappear | `truncated_entries_never_reappear` |
| Unsynced data is trusted after a crash, then power fails | Simulator: a crash keeps unsynced writes, and a later power loss drops them. |
| A full disk leaves a node stuck, or the log outgrows its upload | `full_disk_pushes_back_until_two_copies_allow_trimming`, `full_disk_stops_commits_until_it_has_room`, `outage_costs_log_space_and_then_pushback` |
| One dead or wiped server is an outage | `no_request_fails_while_one_node_is_killed_or_paused`, `wiped_or_corrupt_store_is_copied_from_its_peer_under_load`, `lost_servers_are_replaced_from_peers_and_from_the_archive` |
| A slow reader holds retention or writers | `client_that_never_reads_costs_bounded_memory`, `lease_holds_the_horizon_across_a_leader_change_until_its_lag_limit` |

## The page store in the simulator

- The first 300 seeds found a wrong answer: a store that had dropped shards kept their file sizes,
  missed a later truncation, and reported 122 pages for a file of 112.
- With a page server fault beside every log fault, a seed saved only about 475 appends, and no test
  depended on a store's checkpoint. The rate now varies by seed, and one seed in ten runs six times
  as long. The test asserts that restarts from a checkpoint occur.
- A blind spot: a planted bug that frees image slots when a commit starts, instead of when it ends,
  failed in about one seed of 300, and only through an assertion inside the store. The allocator
  rarely reuses a slot so soon. It is not among the planted bugs, because its test would be fragile.
- The first 10,000-seed run grew to 60 GB: long seeds kept a copy of a log disk for every fault.

## A really full disk

The tests inject the error or set `max_log_size`, because mounting needs root. Two `bench` runs put a whole cluster and
its archive on a 1.5 GB file system, filled it from outside for about 20 s in mid-burst, and then freed it.

| File system | Result |
|---|---|
| ext4 on a loop device, with a page server and the log leader killed and restarted while it was full | Page servers, a log replica and the archive met the full disk. No read failed, nothing was wrong or lost, and writes resumed unaided. |
| tmpfs | The same, without the kills: `bench` could not write a restarted node's process id file. |

## A blind spot of the simulator

Seed 8468 reported a log that started after the trim position. The replica had trimmed and then met a disk error in the
same step, and the checker observed only steps that succeeded. It now records that trim too, so the trim is also checked
against the page servers' checkpoints. The release build aborted without naming the seed, which took a search to find.

## A forced recovery that loses shard moves

Page servers ignored the surviving log's shard map if its version was below theirs, and had to be wiped.

| Option | Outcome |
|---|---|
| A new epoch skips many versions | Rejected. Servers would follow the old placement and drop the only copies of moved shards. |
| `force-recover` replaces the map after the election | Rejected. An interruption between the two steps cannot be resumed. |
| Page servers store the whole map, and `force-recover` gives the newest to every replica before the election | Chosen. The new epoch's first entry holds it. |

Its test also found that a drained server never counted as in sync.

## A transient status

`outage_costs_log_space_and_then_pushback` timed out once at load average 120, and its output was not kept. Its only wait
for a state that ends by itself was for `seconds_until_log_full`, which disappeared 10 s after a full log had stopped growing.
That also ended the alert on it. It is now 0 while the log is full.

## The documents' commands

Run from a fresh clone, with the deployment on five systemd containers over SSH. Three things failed: the service user could not
write to the archive, `scp` could not replace a running binary, and draining a cluster without records took 49 s, because the
loader skipped its peers and then waited for them. A rolling upgrade from 479aa6c under `promise_check` gave no violation.
