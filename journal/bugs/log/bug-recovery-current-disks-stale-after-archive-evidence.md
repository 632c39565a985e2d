# Current disks stayed stale if only the archive had shown the loss

- **Found by:** a model that tested the fix of [the same bug with a recorded loss](bug-raft-current-disks-stay-stale.md) on real processes. Release 0.3.0 has it too.
- **Symptom:** the replicas rebooted on older disks while the page servers were down, and reported `archive_diverged`. With the current disks back and no reboot, every replica was `stale` with `log_file_damaged`, and no leader was elected.
- **Cause:** a mark counted as none only if its log had committed evidence of a loss. The archive's refusal is not logged, so the older disks' marks contradicted the current disks.
- **Fix:** a mark also says that its log has stopped if the archive refuses that log or ends after it, and no record has followed the last election without proven disks. Another disk on that host is then unproven, as after a reboot.
- **Test:** `current_disks_continue_after_the_archive_has_refused_older_ones`. `older_disks_stay_stale_after_a_reboot_that_the_archive_has_confirmed` shows that other marks still count.
- **Cost:** a leader replaces no record of a follower from the moment that it sees a longer archive, and not only from the refusal. It serves nothing in that time either way.
- **Rejected:** the refusal alone. A follower with a wrong archive url is refused, yet confirms the records of a leader that serves, so its mark must count. Logging the refusal as evidence was rejected too, since a new archive would then no longer end it.
