# `archive claim` took a replica's former directory for its log

- **Found by:** a model testing the log service.
- **Symptom:** during an outage of the archive, each replica restarted from a copy of its directory, and the former directories remained. The cluster saved a record and stopped. It then started
  at new addresses from the former directories, and claimed without an option. The record was lost.
- **Cause:** the claim counts a stopped replica's directory towards its quorum if the archive has recorded it. The archive learns of a new directory only while it is reachable.
- **Failed attempt:** no directory counted towards the quorum. This case was refused, but so was every move of stopped replicas on one host without `--accept-loss-after`:
  `replicas_that_keep_or_rename_their_directories_claim_without_accepting_a_loss` failed, and so did the set-up of two earlier reproductions. It was undone.
- **Why no check can tell:** the former directories and the archive hold the same bytes whether or not a copy has served. So either every claim from stopped replicas needs the option, or
  a replica in a new directory must not serve while the archive is unreachable, which ends moves and replacements during an outage.
- **Not tried:** a copy could mark its former directory. That misses an empty replacement, another host and an unmounted disk, and writes outside the replica's own directory.
- **Fix:** [`archive claim` no longer exists](../../design/log/replica-addresses.md). Only a forced recovery moves most replicas at once, and it names the position after which records are lost.
- **Test:** `former_directories_of_every_replica_elect_no_leader` in the simulator.
