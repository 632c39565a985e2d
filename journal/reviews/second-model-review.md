# A model review of the store's version 2 and the robustness fixes

A model that wrote none of this code read the store, ran faults against release binaries, and fixed
what it found. Everything ran on one busy machine, so no figure here is a latency result.

## Promises

| Promise | Checked by |
|---|---|
| P1: no saved record is lost | `bench` histories, `promise_check` |
| P2: a page is exact at its position | The same, and the store's model test |
| P3: a future position waits, and is then refused | `bench` with 1% future reads |
| P4: bounded lag | Not checked separately. Bounds of 30 to 200 MB were in force. |
| Fencing, conditional appends, subscriptions, truncation, file sizes, leases | `promise_check` |
| A damaged or missing file ends in repair or in a refusal | Random damage under load |
| Service returns once a fault ends | Each fault's recovery time, or `ok-to-stop` for every node |
| Version 1 upgrades one node at a time, with its clients | Rolling upgrades under load |
| A compute node keeps what stock PostgreSQL keeps | The same statements on both |

## Runs

None had a wrong page, a lost record or a node that did not recover.

| Run | Size |
|---|---|
| `bench` with random kills, pauses, partitions, wipes and rollbacks, also of all page servers at once | 18 runs of 80 s, 157 faults, 3.6 million reads |
| A cluster of 2a70dea with a backlog, a lease and an archive, upgraded in random order under its own `bench`. Three runs also killed and wiped nodes of both versions, and then all page servers. | 4 runs of 200 s, 947,000 reads. The plain upgrade failed no read, and dropped 2.5 MB of 400 MB of offered log. |
| A file of one replica or page server deleted, cut, overwritten or outdated, while it ran or was stopped | 2 runs of 200 s, 477,000 reads, none failed |
| `promise_check` with kills, pauses, wipes, an unmounted archive and a descriptor limit of 3 | 3 runs of 170 s, 803,000 pages |
| Slots, two-phase commit, origins, commit timestamps, unlogged tables, `ALTER SYSTEM` and an incremental backup, against stock 18.6 | 6 restarts, kills and promotions |
| The store's model test | 1,500 seeds |

The model test gained records of up to 96 KiB and 2.5 ms, range truncations, failed reads, hole
punching, changing chain and memory limits, spilling off, stalled steps, and a leak check. A planted
leak of run segments failed 19 of 24 seeds. It found neither wrong page below, even in 640 seeds:
reading the code did.

## Found and fixed

| Fault | Fix |
|---|---|
| **Wrong page.** A deferred read released its position and then applied a truncation that the horizon had passed, which discarded the read's records. | Release it after planning. |
| **Wrong page.** A read of a settled page outlasted a repair and cached its page at position 0. Records installed from position 0 were then applied twice. | Cache it at the horizon. |
| The migration followed one chain at a time. With 394 MB of old records and 192 MiB of memory it took 63,900 reads, 4.2 GB and 7.3 to 9.1 s, and up to 28 s under load. | Follow all chains that fit together: 10,300 sequential reads, 1.3 GB and 2.9 to 3.4 s, with an identical `runs` file. Three alternating runs each. The passes still grow with records over memory. |
| Without a free descriptor, every replica exited. | Wait for one. |
| `copies = 1` with `no_archive` dropped the only other copy of trimmed records. | Refuse to start. |
| A store that ignores `If-None-Match` got an archive. | Probe it at creation. |
| A lease was granted below what every worker had reclaimed. | Refuse it, once all have reported. |
| `pg_terminate_backend` ended the heartbeat worker for good. | Accept SIGTERM only from the postmaster. The worker also checks the `PGPROC` layout. |
| An import of a stopped server lost unlogged tables, statistics and slots. | Keep the first two, and refuse slots. |
| A pinned certificate that is not a CA could sign for any host, which libpq refuses. | Use only valid CAs as roots. |
| A clean restart left a gap in the WAL summaries, so incremental backups failed. | Restore the segment in which they end. |

## Changed tests

| Test | Compared with 2a70dea |
|---|---|
| A read of history | Looser in count: 8 runs in place of 3 journal reads. Stricter in time: one round trip. |
| One slow write; a slow read | They had stopped checking that memory stops ingest, and that a failed read is retried. Two new tests do. |
| Replay ahead of eviction | It now runs only with spilling off. |
| The controller's step, memory, raised bound and pressure tests | Two were removed and two thresholds moved with the new policy, which allows more lag. Their successors were not reviewed. |
| `new_log_never_continues_an_old_archive` | Removed. Its successors were not compared. |
| Every other changed test function | As strict, or changed with an intended behaviour. |

## Left open

- A client whose connections to all replicas are refused, or that reaches only one of a lost log, can
  read the lost log's page from a cut-off page server, at a position that it was handed. Nothing that
  it reaches can tell, and the only cure is to stop reads whenever there is no quorum.
- `get-page` calls the pages of a `FILE_COPY` database unwritten. Telling needs the archive and a scan
  of the WAL. Compute nodes refuse that database.
- A missing log segment is refused, not repaired from the archive. A log that the old restart fault
  has filled needs a larger `max_log_size` once.
- An older store manifest can open. By argument it is only an older disk, because every image and run
  has its checksum in the index.
- Some settings in PostgreSQL's files are overridden with a warning.
- The stream still has its own path validation for the certificates that webpki refuses. The
  alternative is to link OpenSSL.

## A later review, by another model

It read the store's packed pages, stepped drops, staged histories and migration, leader handover, the
exclusion of slow copies, shard map deltas, multiplexed subscriptions and deferred SLRU segments. It
found two faults, both in journal compaction.

| Fault | Fix |
|---|---|
| **Wrong page**, found by reading. Compaction did not copy an unfinished range drop. A restart after a full cycle lost it, and served the dropped files. | Copy range drops in each cycle. |
| Found when that fault's test hung. A step copied one truncation, so a backlog that gained one in each step kept the cycle from ending, and the journal grew. | Copy 256 in a step. |

`damaged_page_without_an_archive_does_not_block_a_rebuild` was wrong. Its log was never trimmed, so an
empty store could replay all of it, and then rightly had the intact page. With the loader delayed by
700 ms the old test failed in that way. It now trims the log first, and passes with that delay.

| Changed test | Compared with 2a70dea |
|---|---|
| Closed loop | The common record age rose from 10 s to 240 s. That eased the check of write combining, and dropped that of draining under normal load. A step with little memory was no longer run. All three are restored with their old limits, and pass. The lag limits moved with the policy. |
| Pressure; end of a raised bound | Both follow the throttle, which now starts at 90% of the bound and not 75%. The second lost its margin: 12.0% stays free, and 10% is required. |
| Simulator | P4 is stricter. Leases are exempt for 3 s after a shortage, of which the leader can need 2.9 s. A new counter shows that leases older than the history are still checked. No slow-disk handover is required. |
| A new log beside an old archive; `new_primary_recovers_everything` | Stricter. |

| Run | Result |
|---|---|
| `mixed`, `gray` and `peak` faults, some with TLS or without an archive: 12 runs of b3d464f and 8 of d1193a4 | 110 faults and 3,299,728 pages, all right. Reads failed in 3 of the 5 `mixed` runs (151, 1,266 and 3,535), which kill every node, and in no other run. |
| A rolling upgrade of six nodes from 2a70dea to b3d464f, with TLS, under 2a70dea's `bench` and `ok-to-stop` | 1,160,093 pages, all right. No read failed, and the saved rate equalled the offered one. |

The fault runs used `--scale 0.004 --data-scale 0.00005`, with up to nine clusters on one 8-core machine.
A first attempt with 20 times the data did not fit its disk, and stopped in the preload.

Left open:

- After one `kill all`, writes stopped for 8.2 s and 3,535 reads failed. The first leader lost its
  followers and stepped down before any disk was proven. The overloaded machine is only a guess at why.
- A multiplexed connection's handshake waits behind its other subscriptions' frames, and its timeout
  of 1 s closes them all. On a very slow link that may repeat. It was not tested.
