# A leader that could not read the archive reused archived positions

- **Found by:** a model that read the fix of [the handover from a contradicted log](bug-recovery-handover-serves-lost-log.md).
- **Symptom:** most disks were older copies, and the page servers were down. A replica without the archive won the election and took appends, although another had seen a longer archive.
- **Cause:** each replica kept its findings to itself. A follower that was still checking, or that held because of its finding, counted towards the majority that stands in for the archive. A follower that had verified the archive earlier also became such a leader, since only a start reported the archive's end.
- **Fix:** `get_log_view` states a replica's check: pending, the archive's end, and a refusal. Until a process has verified the current history itself, its peers' findings count as its own, and it waits up to 3 s for pending ones. Every listing reports the end, and no leader serves behind it.
- **Test:** `older_disks_reuse_no_archived_position_if_any_replica_reads_the_archive`, `older_disks_stop_once_a_follower_finds_their_conflict_with_the_archive`.
- **Cost:** nothing on the commit path. A replica that has restarted in an outage of the archive waits for the archive while a peer is refused, also if only that peer's url was wrong.
- **Rejected:** logging the finding as `saved_records_lost`, which a new archive would no longer end. Applying a peer's finding to a verified history, since one wrong url would then stop the log in every outage.
- **Remaining:** the finding is in memory. If every process that has it ends, and none reads the archive again, the loss has no evidence, which is outside the fault model.
