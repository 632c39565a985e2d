# `archive claim` dropped the unarchived log of stopped replicas

- **Found by:** a model reading the command.
- **Symptom:** a copy of a replica claimed the archive while the original was stopped with a later, unarchived batch. The claim succeeded, and the copy reused the batch's positions.
- **Cause:** a refused connection, or silence with `--old-replicas-are-stopped`, counted as a replica that holds nothing more.
- **Fix:** every saved record is on a replica of any quorum. So the claim needs the log ends of a quorum of the old replicas, before it changes the owner and
  again after their fence. An emptied replica does not count. A stopped one counts if the directory that the owner has recorded is on the command's host, with the same inode:
  the command reads its log, or finds that a claiming replica now uses it. Otherwise it refuses, unless `--accept-loss-after` is at or before the new log's end.
- **Why nothing less is enough:** a stopped replica may have acknowledged appends during an outage of the archive, which leaves no trace there. A record of a clean stop in
  the archive would prove the log's end only if that replica could never serve again without the archive.
- **Test:** `claim_fails_if_a_stopped_old_replica_holds_unarchived_log`, `replicas_that_keep_or_rename_their_directories_claim_without_accepting_a_loss`.
- **Cost:** a move of stopped replicas on several machines needs the option, also if nothing is lost. So does a repeated claim, since the first has discarded the recorded directories.
- **Remaining:** a claim at the owner's own addresses replaces no replica, and checks none. A clone of a whole machine, with its host name, paths and inodes, passes for the old directories
  if it has those of a quorum.
- **Since 0.3.0:** [`archive claim` no longer exists](../../design/log/replica-addresses.md), and its tests are gone. See `copy_at_other_addresses_serves_nothing_with_any_archive` in the simulator.
