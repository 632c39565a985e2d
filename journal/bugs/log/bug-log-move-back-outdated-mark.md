# A replica moves back to an outdated disk and mark

- **Found by:** a model testing the log service.
- **Symptom:** The replica was `proven`, elected a lagging peer, and a saved batch was truncated.
- **Cause:** A mark only shows that the disk is current for its own host.
- **Fix:** [Recorded proofs](bug-record-replace-replica-split-brain.md). The replica learns of the later proof from any peer,
  and becomes `stale`.
- **Test:** `disk_and_mark_of_a_previous_host_count_in_no_quorum`.
- **Cost:** None beyond that of the proofs.
