# `archive claim` dropped the unarchived log of stopped replicas

- **Found by:** a model reading the command.
- **Symptom:** a copy of a replica claimed the archive while the original was stopped with a later, unarchived batch. The claim succeeded, and the copy reused the batch's positions.
- **Cause:** a refused connection, or silence with `--old-replicas-are-stopped`, counted as a replica that holds nothing more.
- **Fix:** every saved record is on a replica of any quorum. So the claim needs the log ends of a quorum of the old replicas, before it changes the owner and
  again after their fence. An emptied replica does not count. Otherwise it refuses, unless `--accept-loss-after` is at or before the new log's end.
- **Why nothing less is enough:** a stopped replica may have acknowledged appends during an outage of the archive, which leaves no trace there. A record of a clean stop in
  the archive would prove the log's end only if that replica could never serve again without the archive.
- **Test:** `claim_fails_if_a_stopped_old_replica_holds_unarchived_log`.
- **Cost:** the documented move stops the old replicas first, so it now needs the option, also if nothing is lost. Five tests of such moves pass it.
- **Remaining:** a claim at the owner's own addresses replaces no replica, and checks none.
