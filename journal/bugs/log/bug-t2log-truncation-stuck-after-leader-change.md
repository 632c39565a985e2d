# After a leader change, full page servers never reached a saved truncation

- **Found by:** a model testing the log
- **Symptom:** With full disks, a truncation was saved behind a batch of page records, and the leader changed. Writes stayed stopped.
- **Cause:** The position up to which workers may spend their reserve of disk space existed only in the leader's memory.
- **Fix:** The leader replicates it as an annotation, ahead of the exempt batches.
- **Test:** `saved_truncation_behind_page_records_frees_a_full_disk_under_the_next_leader`.
- **Cost:** One annotation in the log for each exempt batch. Earlier releases ignore it.
