# A model's recorded check of the promises to native clients

A model that wrote none of this code listed the promises, and wrote a harness and a checker that share no code with the project. They are not in the repository.
All results are model-labelled. **No run showed a lost record or a wrong answer.** The final check ran the release build of 4b2f7c06, with the Python client of the same source.
The later change of the TLS cipher's library, 5a7028d3, was read but not run.

## Method

Each node was a process in a network namespace of its own, on one bridge. A cut link dropped packets silently. A reboot was a kill and a deleted high-water mark.
Clusters had 64 shards, a `history` of 4 s and a `max_apply_lag` of 24 MB. About 12,000 pages took 1 to 3 MB/s of log on average, with every native opcode.

Up to seventeen client processes recorded each batch before they sent it, and each outcome and answer: pipelining, conditional and exclusive writers, transactions, readers with and without
a cache, an asyncio reader that cancels reads, readers of old and of future positions, a subscriber and two feeds. They kept running through new epochs.

The checker rebuilds the log from the acknowledgements and the subscription, replays it with its own redo, written from [the record format](../../docs/record-format.md),
and compares each page's CRC-32. An epoch, a branch and a restore are each a fork of that log at a position. A run ends with a read of every page.
With an archive, every page server is then wiped, and every page is read again and exported.

Eleven falsifications of a record from 5a5f6a57 were each caught: an older, a newer and a changed page, two batches at one position, a refused batch that is saved, a change missing from a feed,
a stale saved position, an unfenced writer, a wrong file size, lag past the bound, and a missed conflict. The first four were repeated on a final record.

## The final check

Four runs took 730 s together, two at a time on four 2.1 GHz Xeon CPUs.

| Run | Cluster | Operations |
|---|---|---|
| 1 | TLS, 3 replicas, a directory archive | 30, of every kind below |
| 2 | 5 replicas, S3 (SeaweedFS), 2 workers for each server | 10 |
| 3 | A real disk, a `retention` of 15 s | 17 |
| 4 | `no_archive` | 5 |

| Operation | Count |
|---|---|
| Kills of one, two or all nodes; pauses; a node cut off; links cut in one direction; a reboot of every machine | 3; 1; 1; 3; 1 |
| A wiped replica; one, two or all page servers wiped; an unreachable archive | 2; 5; 2 |
| Three members of the feed paused, cut off and killed | 5 |
| A replica moved to an empty directory; the same with its old process paused and resumed. Only earlier runs moved a disk | 6; 1 |
| A page server added and another drained, with a kill in between | 4 |
| `log recover` | 4 |
| Forced recoveries: from the leader, from a lagging survivor, of a moved majority | 3, 3, 2 |
| Every log disk returns as an older copy, and then the current ones | 2 |
| Branches; restores with `--no-wait`; exports. Each new cluster takes writes, a kill and a wipe, and one restore was of a branch | 2; 5; 2 |
| In a burst, a server stopped for 60 to 95% of each 100 ms, and then a peer killed or wiped; a burst on equal servers | 4; 2 |

## Promises

| Promise | Verdict | Evidence in the final check |
|---|---|---|
| A saved record is never lost | Shown | 99,021 acknowledged batches. Only forced recoveries from a lagging survivor lost any: 789, all after the position that they named |
| A page at P holds exactly the records up to P | Shown | 2.23 million pages, including absent and exported ones, and 14,989 file sizes. One answer lay in the lost end of an epoch, past a batch of unknown outcome, and could not be checked |
| A position that has not arrived gets a retryable refusal | Shown at the client | 144 calls ended within 5 ms of their 4 s timeout, and none got a page. The server's own `position_wait_timeout` was not timed |
| Apply lag stays within `max_apply_lag` | Shown, from the servers' status | The highest of 3,672 samples was 99% of the bound |
| A slow copy is excluded, and an equal overload excludes none | Shown | `slow_copy` named the slow server in 4 of 4 bursts, and none in 2 of 2 overloads |
| Batches are saved once and in order, and a refused one is not saved | Shown | 4,312 refusals |
| An exclusive writer fences all others | Shown | 105 batches |
| The saved position includes every earlier acknowledgement | Shown | 69,858 calls |
| Transactions are strictly serializable, and conditions hold | Shown | 26,897 transactions, and 2,022 conditional appends |
| A cache is exact at every position | Shown | 311,092 hits |
| Subscriptions and feeds have no gap and no repetition | Shown | 98,506 batches, and 111,400 items of feeds |
| A client fails with `EpochEnded` in a new epoch | Shown | Every client did after each of 8 recoveries, and no page was from the wrong epoch |
| Every position inside `retention` is readable | Shown for three runs | 8,253 pages at random positions. With the short `retention`, `too_old` was accepted without a check of its position |
| Moves and `log recover` lose nothing and keep the epoch | Shown | The operations above |
| Older log disks stop the log instead of forking it | Shown, with an archive that is ahead | The operations above |
| Every page server can lose its disk at once | Shown | The end of three runs |
| Branches, restores and exports are exact, and the first two take writes at once | Shown | 216,000 exported blocks, and the reads of each new cluster |
| Latency and throughput; the bound on memory | Not checked | |
| Leases, `expected_start`, `unchecked_pages`, `close`, no starvation of transactions, `--at`, pinned epochs, the C client, custom formats | Not checked | |
| Power loss with unsynced writes, damaged or full disks, slow links, relays, a new archive, imports, upgrades, `ok-to-stop`, caps and roles | Not checked | |

## Earlier runs

Nineteen runs on eb29e0ed and 5a5f6a57 had 273 operations and 8.8 million pages, at a load of up to 180. Fourteen passed. None of the other five had a wrong page:

- Three had a gap in the harness's own record, because its subscriber resumed at a new epoch's start instead of its own position. Two of those also counted `too_old` before a restore's first position as an error.
- In one, the harness did not empty a replica that returned after `log recover` with unsaved records, as `status` and the runbook say.
- One met the find below.

Two of these runs were searched for exclusions. `slow_copy` appeared in 4 of their 8 bursts with a slow server, and in none of their 4 overloads. The cause of the other four was not traced.

## Find: a branch's reads can all time out while its log is unindexed

If the unindexed log exceeds the archive reader's cache, a page probably downloads it again. The reader also finishes up to 4,096 pages of calls that have timed out, before newer ones.
So retries can keep every call from succeeding. It is a [known issue](../../docs/known-issues.md), and 1770c04f behaves the same.

Four threads read a branch of 70 MB of log beside a writer. For the unindexed rows, the parent was stopped and its index deleted. Each figure is one run of 5a5f6a57, or of eb29e0ed for the first row, at a load of about 135.

| Parent's log | Pages in a call, and timeout | 160 MiB | 256 MiB | 512 MiB |
|---|---|---|---|---|
| Indexed | 30, 10 s | 2,460 pages/s | 2,990 | 4,310 |
| Unindexed | 30, 10 s | 98 | 162 | 2,080 |
| Indexed | 300, 4 s | 1,860 | | |
| Unindexed | 300, 4 s | 1 of 61 calls succeeded | 3 of 63 | |

In the run that found it, a `memory_limit` of 160 MiB left the parent no room for its index, and the branch's reads failed for 150 s. Its servers then used 219 and 230 MB of their 168 MB, which the shorter script did not repeat.
At 512 MiB, 1770c04f read 3,310 unindexed pages a second, in one run. Dropping the unstarted pages of an expired call was not tried.

## Changed tests

| Commit | Judgement |
|---|---|
| 452d898f | As strict. The simulated reader now uses the client's own rule, and the seeds must reach that path. |
| e08e778c | **Weaker than the documented rule.** With an archive and under a quarter of the memory free, the check accepts any dropped history, even without a waiting writer or the delay of 1 s. No seed has to reach that path. The checks of pages and of lost records are unchanged. |
| 4b2f7c06 | The retention test is as strict. The test of 600,000 pages no longer bounds the total time of replay, as [its entry](changed-tests.md) says. |
| 5786a682, cf3d6019 | The admission test now expects a busy disk to defer a copy only while replay is behind, which is that commit's purpose. The test of rate-limited disks has a heavier overload, and no longer runs the milder one. |
| 9be90cc4 | Stricter. |

The model also read the changes since 1770c04f to the cache and its feed, the log's threads, routing and checksums, the conflict table, archive reads and shared downloads, and asyncio's groups,
and most of those to the store's hot paths and the exclusion of copies. It found no defect.
