# A late replica of the stopped log stopped the current disks

- **Found by:** a model that tested the fix of [a related bug](bug-raft-current-disks-lose-to-third-replica.md) on real processes. Release 0.3.0 has it too.
- **Symptom:** five replicas had reached `saved_records_lost`. Four got their current disks back and served. When the fifth started, those four became `stale`, and no leader was elected.
- **Cause:** the stopped log held proofs of the older disks, with later terms than those of the current disks. Its vote requests and replies stated them, so each current disk took itself for a replaced one.
- **Fix:** a log with evidence of a loss states no proof of the receiver. Its replica also ignores a longer leader while a write is in flight, because it can leave the stopped terms only without one.
- **Test:** `late_replica_of_the_stopped_log_does_not_stop_the_current_disks`.
- **Failed attempt:** withholding the proofs alone. The late replica was still saving a vote when the leader's first message came, so it rejected that with its own commit. The leader recorded that commit as a loss in the intact log.
- **Remaining, from reading:** a replica that has begun a segment since the older disks ran [cannot leave](../../design/log/stopped-replicas.md) their terms, and its rejection can still have that effect. Move such a replica's directory aside before it starts.
