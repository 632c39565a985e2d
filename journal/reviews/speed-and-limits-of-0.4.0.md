# Models' tests of the work on speed and limits in 0.4.0

Four model testers that wrote none of the code read the commits from 66eeb32a to a2b83867, and ran debug builds of 23646b75 as separate processes, for 25 to 40 minutes each.
Their scripts are not in the repository.

## Finds

| Find | From | State |
|---|---|---|
| [A slow directory gets three uploaders](../bugs/archive/bug-slow-directory-gets-three-uploaders.md) | 23791226 | Fixed, and the script passes. |
| The same on a slow link to S3 | Older | A known issue without a test. |
| [A hung archive stops snapshots for good](../bugs/archive/bug-hung-archive-fills-the-snapshot-pool.md) | df19695f | Fixed, and the script passes. No test. |
| [A distant worker changes its log source every 3 s](../bugs/store/bug-return-to-slow-log-source.md) | f3cb0098 | Fixed, and the script passes. |
| [Old file sizes starve old page reads](../bugs/archive/bug-file-sizes-starve-log-scan.md) | 02dca452 | Fixed, and the script passes. No test. |
| [A hot page behind runs without images takes 54 s on S3](../bugs/archive/bug-hot-page-without-images.md) | 095c1ce5 | Fixed for pages with over 2 MiB in a run, and the script passes. |
| Ascending truncations of one file exceed `memory_limit` | Older, and made worse by 095c1ce5 | A known issue without a test. |
| A store stays aside once some of its shards are rebuilt | Older; f0e1168d is incomplete | A known issue without a test. |

## What found no wrong answer

| Part | Volume |
|---|---|
| Older cached states, under truncations, overwrites, drains, damage, wipes and kills | 310,066 pages in three runs |
| Native clients under 96 faults | 502,810 pages in four runs |
| Subscribers that pause inside a batch | Three runs, with 364 observed pauses |
| The index and the archive reader against a model, with branches, killed builders and a server of 0.3.0 | 68,121 pages and 10,745 sizes in five runs |
| Uploads under 35 faults, and two restores | 1,664 samples of the trim position, and 58,156 pages |
| A rolling upgrade from 0.3.0, with packed snapshots | 2,041 resends |

## Changed tests

The testers judged each existing test that these commits changed. They found none weaker, with these remarks.

| Test | Verdict |
|---|---|
| `detachment_fails_while_a_deletion_may_commit` | Deleted, since it asserted the bug. Two `paused_deletion_*` tests are stricter on loss, but none asserts the refusal's text. |
| The standby test of the index's levels, and the four tests of `log_rate.rs` | They went with their mechanisms. Tests of the rotation replace the first. |
| The return in `slow_link.rs`, new in this release | It may take 1 s longer, and must not flap. |
| `each_of_several_close_hedges_needs_a_longer_wait` | It covers only a primary that keeps sending. A silent one has its own test. |
| `started_cluster_refuses_an_archive_that_was_imported_afterwards`, `drain_waits_for_a_page_whose_bytes_are_briefly_wrong`, the store's harness | Stricter. |

A tester that did not write them agrees that the two reworded exceptions of the fault model, the pinned client and the wrong bytes, are narrower in behavior than before.

## Leads

- **The archive's size bound.** In an overload, snapshots now come later. One run left 322 MB against a bound of 289, and another 252 against 249. Side by side on a starved host, the new code left 164 and 104 MB, and 66eeb32a 62 and 47.
- A restarted replica checks only the length of compressed segments before the newest eight (log-server/src/archive/verify.rs).
- A resumed split sends nothing while it skips entries (log/src/fanout/mod.rs). With 128 workers on one replica and 1.6 million dropped relations, 20 changed their source. Many more might never finish.
- From reading: a lagging follower can get `has_lost_records` after an unproven election (log-server/src/archive/verify.rs), one refused peer may hold the log for 10 s after a reboot (log/src/gate/mod.rs), and a damaged outcome object blocks both deletion and detachment (archive/src/branch_outcome.rs).
- With a `memory_limit` of 64 MiB and disk faults, a server reached 67 MiB, and 65 on 66eeb32a.
- The scan's own download permits are not in the reader's memory budget, and one hung segment delays all scans (archive/src/page_reader/log_scan.rs).
- Beside a server of 0.3.0 and with many truncations, runs were deleted repeatedly, and none was merged in 40 s.
- Four blocking threads limit the parallel reads of a directory with a high latency. A failing `fstatfs` fails every write to a directory.
