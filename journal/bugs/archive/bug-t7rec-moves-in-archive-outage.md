# Replicas that moved one at a time during an outage of the archive stopped the log

- **Found by:** a model testing the log.
- **Symptom:** the second replica that moved with its disk served nothing, and kept leading. After all three were replaced, they reported `archive_diverged` when the archive returned.
- **Cause:** only the archive, or a peer that could reach it, confirmed a replica as a part of the owner. Several moves since the last confirmation looked like a copy.
- **Fix:** `archive.toml` names the directory that was confirmed, by host, path and inode. Such a replica confirms a peer at the address that it knows, without the
  archive, and that peer can confirm the next. No replica confirms a peer after most have moved at once (../log/bug-t9log-majority-moves-without-claim.md). A later claim still fences them all by its id.
- **Test:** `replicas_that_move_in_turn_during_an_outage_keep_serving` and `replicas_that_are_replaced_in_turn_during_an_outage_keep_the_archive`.
- **Cost:** the method `get_archive_membership`. One replica must have reached the archive since its upgrade.
- **Remaining:** a replica that nobody confirms can still lead, because `archive claim` needs a leader.
