# A model's final check of the PostgreSQL promises

A model that wrote none of the code recorded SQL clients on the unchanged release build of 4b2f7c06, with PostgreSQL 18.6, and checked the record with its own checker.
No commit was lost and no row was wrong. One refusal had a [false message](#find).

## Method

Three log replicas, three page servers, three nodes with `--role auto` and, in five runs, SeaweedFS each had a network namespace, on four busy CPUs.
Clients used Unix sockets, so they still reached a node that was cut off. Nodes had 2 to 16 MB of shared buffers, and `history` was 15 s.

- A transfer's id is a session and a number, which also determine its accounts and amount. So the ids in a snapshot determine every balance.
- Transfers were single commits, bursts of up to 400 small transactions, and two-phase commits, with rollbacks and up to 140 subtransactions. Vacuum ran throughout.
- Readers compared sums and random lookups under `REPEATABLE READ`, some after 4 s. `enable_*` settings chose sequential, index, index-only or bitmap scans; the plans were not recorded.
- Another table was truncated, dropped, or emptied and vacuumed, and compared with its generation.
- Probes compared pairs of rows in different pages, and evicted them, so that replay kept skipping their records.
- Idle sessions sent one request after up to 8 s, and cancelled a commit after 0.5 s. Without them, the first runs sent no write to a replaced primary.
- Each run ended with `amcheck`, a comparison of all nodes, and a new primary on an empty directory.

Ten runs of 30 to 110 s had 91 steps. Each kind of node and the archive were killed, paused and cut off. Other steps were switchovers, promotions beside a
running primary or in a backlog, stopped postmasters, restarts with empty caches and slow page servers, and two upgrades from 0.2.0.
They had 41 changes of primary under load, 682,686 acknowledged transfers, 620 requests without a reply, 5,660 snapshots with 16,767 results,
and 154,500 probes, 23,615 of them while replay advanced. Ten earlier runs on 5a5f6a57 had 1.4 million transfers and no violation.

## Verdicts

| Promise | Verdict | Evidence |
|---|---|---|
| 1. No acknowledged commit is lost | Shown | The last primary had each one. |
| 2. A replaced primary commits nothing | Shown | 128 writes were sent to one. |
| 3. Queries see whole transactions | Shown | Every result and probe, and 1,450 reads of the replaced table. |
| 4. A commit that was seen is never lost | Shown | Each snapshot against the last state. |
| 5. A node opens with every earlier commit, and follows | Shown | Each snapshot against its server's start time. All nodes ended equal. |
| 6. Without a majority, a commit waits, is invisible and cannot be cancelled | Shown | 25 writes in 7 outages. |
| 7. A replaced primary starts no query of a table | Shown | 61 reads were sent to one. |
| `'latest'` has every earlier commit | Shown | 604 snapshots. |
| Failover and switchover | Shown, but not their time limits | Commits resumed after each step. |
| Only a postmaster that stays stopped is replaced | Shown | 5 stops of 10 s caused a failover, and 2 of 1 s did not. |
| `pg_basebackup` gives a stock standby, which follows every primary | Shown | 724 snapshots in four runs. |
| A logical slot passes to the next primary | Shown for a slot that never advanced | Its 115,439 transfers equalled the table. |
| `--at` and `--before-xid` | Shown | 97 nodes, at times from the whole run. |
| A restore and a branch have their position | Shown | 3 of each, read through their own primary. |
| Import | Shown for a stopped server | Each run began with one. |
| Streaming, `pg_receivewal`, incremental backups, files and unlogged tables under faults, a lost or new archive, lost disks, power loss, TLS, HTTP checks | Not checked | |

**The checker.** It caught each of 11 doctored records, which cover the seven promises, `'latest'` and earlier times. A library in which every pruning joins a skipped run passed two runs,
and failed the third, after two changes: a probe raises its mismatch at once, before a recovery conflict can cancel it, and no other reader slows replay. The final check had one such run. So it can miss a rare race.

**Alarms that were the harness's.**

- One final run had ten errors `could not read blocks: Connection reset by peer`, which the checker counts as internal errors. Each came while the harness killed that node, agent first.
- Two further runs on 5a5f6a57 did not finish. One filled its file system. In the other, SeaweedFS joined another instance through its sockets in `/tmp`, which network namespaces share.

## Find

While the log had no majority, `--before-xid` refused an acknowledged commit that was not archived yet with `transaction 753 has not ended`.
`find_position_before_xid` ignored that its scan had ended at the archive's end, which `--at` reports. It repeated three times, and the node started once the majority was back.
It now says that the log service does not answer. `times_and_ids_are_found_in_a_long_log` checks that; the fix came after the recorded runs.

## The last changes

| Change | Result |
|---|---|
| Commits and prunings in skipped runs (df4b5b8b) | No wrong row, with and without `hot_standby_feedback`. By reading, the oldest xmin includes a delayed commit, and `'latest'` waits for a position that moves only after it. |
| Whole extents during a warm-up (6bf148e2) | No stale or future page in 11 restarts with empty caches. The extents fetched were not counted. |
| A stopped postmaster (64f05879) | No false failover. |
| `'latest'` that blocks replay (c7f54702) | It failed with 40001 in the load, and no result was stale. |
| A read node of 0.2.0 with a stock standby (ce4f78fb) | The standby followed in the manual's order. With the primary first, both old read nodes exited, and it followed after their upgrade. Images stayed on in both runs. |
| Snapshots after a forced recovery of 0.2.0 (0a58d3ed) | No valid state was hidden: after four primaries, a recovery without loss and the upgrade, the unlogged table and five restores had their rows and settings. A late upload was not tried. |
| Unindexed archive log (5006db67) | The earlier times above were right. The harness did not record which reads used that path. |

**Changed tests,** by reading. `only_one_of_two_concurrent_exports_succeeds` keeps its assertions, and one thread makes the overlap certain. The PostgreSQL tests only gained assertions or moved,
but for `lease_of_a_read_node_of_release_0_2_0_keeps_images_on`, whose rule is gone. Two tests on the real 0.2.0 replace it, and check the purpose: such a node gets no WAL without images.
