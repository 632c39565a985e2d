# A model's test of PostgreSQL's metadata

A model that wrote none of the code tested [the metadata in the log](../design/postgres/metadata-in-the-log.md) for about 25 minutes, on 9aff2710 and then with the fixes below.
The verdicts are model-labelled. Each cluster had three log replicas and two page servers as processes, and a mock S3 service.

## Findings

Each has a control without the trigger, which passed.

| Trigger | Effect | Cause | State |
|---|---|---|---|
| A slot still needs the WAL segment of the import, and the archive is unreachable or lost. | `start` and `promote` do not report. If `DIR` is lost too, the slot is unusable. | Replicas kept the WAL from before the start of the log only for snapshots. | Fixed: `slot_in_the_segment_of_the_import_needs_no_archive` |
| After a clean shutdown, a primary runs while the archive and one replica are down. The log is then recovered from that replica. | The slots remain, although their consumer has read lost WAL and so would skip new commits. | Nothing that survived knew that primary. | Fixed: `successor_of_a_clean_shutdown_opens_only_if_any_forced_recovery_drops_its_slots` |
| A file of 100 KB changes in `DIR/data` while the archive is silent. | `ALTER SYSTEM` waits, a later small file does not reach the next primary, and a restart in that `DIR` waits after its fence. | One save uploads all of the user's files up to 1 MiB. | Fixed: `upload_of_a_large_file_delays_no_other_save`. A save waits 1 s for files that the configuration does not name, and then leaves them to a later one. |
| Both copies of the snapshot of `end-stream` are deleted after the stream has resumed. | A restore at that LSN has empty unlogged tables. | Only the last end of a stream is recorded. | Fixed: `lost_snapshot_of_an_earlier_stream_end_fails_a_restore` |
| A snapshot of lost WAL arrives after a forced recovery under 0.2.0, and no checkpoint precedes the upgrade. | PostgreSQL panics at each start, because that checkpoint record does not exist. | 0.3.0 does not read what hid the snapshot from 0.2.0. | [Fixed later](../bugs/postgres/bug-snapshot-of-wal-lost-before-upgrade.md). |

## Load under faults

Two clients committed transfers, two checked sums on the primary and a read node, and one consumed a logical slot. Before each takeover the run changed a setting, a file, a slot, an unlogged table and a
prepared transaction. The archive was silent, failing or slow, a storage node was killed, paused or wiped, and the old primary was killed, paused, stopped or left running.

Before the first fix, both runs hung within three takeovers. Afterwards, four runs had 72 takeovers, 46,138 commits and 6,469 reads. No acknowledged, seen or decoded commit was lost, the slot skipped none,
no read was partial or, on a primary, stale, and every successor had the expected metadata.

Not explained:

- In a fifth run, a log replica that had been paused for 11 s ended at its resumption without a message. Its exit status was not recorded. Two repetitions of that seed and 12 more such pauses did not show it.
- Takeovers took 1 to 6 s in most cases, but up to 17 s while a log replica was paused. For a promotion, that includes the start of the next read node.
  With the leader paused, five later takeovers took 6 to 14 s, against 0.8 s. Each new subscription began at a random replica, and waited 2 s for a silent one.

## Without a finding

- A rolling upgrade from 0.2.0 with a slot, a setting and an unlogged table, also after a forced recovery under 0.2.0.
- A read node of 0.2.0 after a primary of 0.3.0. It starts, with the current rows and settings, and its promotion is refused without harm.
- A read node with a reader's credential. It starts with the current settings, and its promotion is refused without harm.
- Five read nodes in turn, each from its predecessor's snapshot of a stream with open and prepared transactions and new databases, and then `end-stream`.
- The loss of the archive and of `DIR` after a clean shutdown.

Not tried: cut relation files, server logs, zeroed WAL, network partitions and power loss.
