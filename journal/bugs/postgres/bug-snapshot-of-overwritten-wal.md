# A forced recovery from a replica with unsaved WAL stopped every later primary

- **Found by:** a model reading the fix of bug-old-primary-publishes-lost-metadata.md, which then showed it on real processes.
- **Symptom:** the log leader stopped with 200 kB of a primary's unsaved WAL. The next primary wrote other WAL at those positions, and published snapshots. Both other log disks were lost
  before an upload. After the forced recovery, each start ended with `PANIC: could not locate a valid checkpoint record`.
- **Cause:** a takeover deleted only the snapshots past the log's end, and the surviving log reached past these.
- **Fix:** a takeover records its position and the leader's epoch and term under `takeovers/`. After a forced recovery, a node's start first deletes the snapshots after such a position
  at which an earlier leader wrote the log, and that primary's history of files. Earlier releases ignore the new objects.
- **Test:** `manifests_are_deleted_only_if_an_earlier_leader_wrote_their_positions`. The case on real processes needs an append between a majority's loss and the leader's resignation, so it is not in CI.
- **Regression:** its first form read the leader after the fence. A node that stalled there, across another takeover and an election, recorded too late a term, and a start
  after a forced recovery deleted valid snapshots. A model testing the fix showed that on real processes. Reading the leader before the fence (de3bb488) could record too early a term, which brought
  the PANIC back. It now records the leader that writes first after the fence (`takeover_that_is_recorded_after_a_later_election_deletes_no_snapshot`).
- **Cost:** two empty objects for each takeover, which stay, and one more request to the log for each start and takeover.
- **Since 0.3.0:** snapshots name their origin, which replaces `takeovers/` and also covers restores (`snapshot_of_replaced_wal_is_skipped_before_any_node_has_started`).
