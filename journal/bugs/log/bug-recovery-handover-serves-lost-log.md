# A leader whose archive showed a loss handed over

- **Found by:** a model that tested the fixes for 0.4.0 on real processes.
- **Symptom:** all replicas returned on older disks. The leader saw a later batch in the archive, and handed over to a follower without the archive's mount, which reused that batch's positions. No release has this bug.
- **Cause:** every verdict that takes no requests caused a handover, including those with evidence against the log.
- **Fix:** a leader hands over only if it lacks a confirmation: not if the archive is longer, conflicts, or has another owner.
- **Test:** `leader_whose_archive_contradicts_the_log_does_not_hand_over`.
- **Cost:** a leader that is configured with another cluster's archive keeps the leadership, as in 0.3.0.
