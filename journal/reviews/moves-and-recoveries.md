# A model's test of moves, forced recoveries and the archive

A model that wrote none of this code read the manual and the code, and ran unchanged binaries as separate processes, from commit 30683fd8 on.
It then wrote the first fix below, which no other model has reviewed.
All results are model-labelled. Each node had its own directory and `cluster.toml`. A reboot was a kill and a deleted high-water mark.

## Finds

| Trigger | Effect | Cause | State |
|---|---|---|---|
| Every log disk returns as a snapshot while the page servers are down. They start while a replica that lacks the new term restarts. | **About 50 of 60 pages were wrong** in 3 of 9 runs, and `status` succeeded in two of those. | That replica's last term covers every later position, so it accepts the subscription. The worker then stored the next lineage without a comparison. | Fixed in 5957080d, in clients too. All 36 later runs refused the reads after 5 s. |
| The same, but a client reads at once, or the page server reaches no replica. | **Wrong pages until the worker is refused**, in 35 of 36 runs after that fix. | A read names only its epoch, and a worker serves before a current replica has checked its origin. | A known issue |
| After `saved_records_lost`, the current disks are put back one at a time, as the message allowed. | **The leader truncated each of them**, until no disk had the records. | A follower protects only entries that it knows to be committed, and a restart forgets that for the last term. | Fixed in 75c0c44a |
| In the same state, only some current disks are back for `log force-recover`. | It called the shorter log the longest, and had the page servers emptied. | It ranked by term, and the older disks had elected a leader. | Fixed in 75c0c44a |
| Every log disk is empty, and no log is archived or trimmed. | `log force-recover` had the last copies emptied, and then could not finish. | An empty log counted as a complete one. | Fixed in 75c0c44a |
| A replica's machine is lost during the upgrade from 0.2.0. | No command could replace it. | The move waited for `cluster_version`, which waited for that replica at its old address. | Fixed in f3969b4b |
| The owner of an epoch that 0.2.0 began by a forced recovery is missing at the first start of 0.3.0. | The archive ended at that recovery: at 4 kB of 123 MB. No object was deleted. | `ArchiveLineage::advance` takes the recovery for a new one, and stores its position as `unnamed_end`. | A known issue |
| All three replicas have moved, and a page server restarts on an empty directory with its old `cluster.toml`. | It never finds the log. | The manual did not say to distribute the file. | It does now |

Each of the first seven passed without its trigger, and each fix was run against its script. The first showed only as a needless demand to empty a
page server, in a run that passed.

## Random faults under load

Two writers, two readers and a subscriber recorded their requests. The checker compared every acknowledgement with the subscription and with the log after each
recovery, and every page with its own replay. With an archive, a run ended with exports of the newest position and, unless it had expired, of earlier ones.

Fifteen runs of 80 to 210 s completed, with 583 operations, 184 forced recoveries and 880,000 page reads. None lost a record that a recovery had not
named, and no page was wrong. Three more passed after the last fix.

| Dimension | Values |
|---|---|
| Faults | Kills, pauses, lost disks of either kind of node, reboots of all machines, an unmounted archive |
| Moves | To an empty directory, with the disk, back to a former address, and with the old process paused and resumed |
| Forced recoveries | Of moved majorities, from a lagging survivor, and with the command or a replica killed in the middle |
| Clusters | 3 and 5 replicas; a directory, S3, a retention of 10 s and `no_archive`; during the upgrade from 0.2.0 |

Eight more runs gave no verdict. Four returned a replica to a directory of an ended epoch, which is refused as documented. One met the last find above,
two had a gap in the test's own record, and in one a SIGHUP of unknown origin ended a paused replica.

## Scripted runs that passed

- Upgrades after a move, an `archive claim`, an edited address, a forced recovery and an upload gap of 0.2.0. Forced recoveries and moves in mid-upgrade.
- Moves of an only replica, of a whole site, under TLS, in the wrong order, to a mistyped address, and to each other's addresses. Clients of 0.2.0 followed three moves.
- A copy of all directories stayed inert, and no client of the copy reached the original.
- `log create`, repeated and with unmounted disks. A restored cluster, and a new archive, before and after a recovery.
- A late segment of lost records, a gap, a damaged owner and a damaged `gate.toml`.
- After a recovery, each of seven client calls failed with `EpochEndedError`, whichever of them the client had made before.

## Leads

- `log force-recover` of 0.2.0 does not see the segments of 0.3.0. It had page servers emptied and began an epoch, which the archive then refused. The replicas could refuse its request.
- A leader of 0.2.0 answers `log replace-replica` with "no method", which names no next step.
- Not run: if no page server, writer or archive shows a loss, a restarted replica with the current disk cannot show it either, and is truncated.

## Not tested

Partitions, slow links, power loss, full disks, moves of DNS names, and rates above 3 MB/s under faults. Four kills during concurrent uploads left no gap, so the gaps above were made by deletion.
