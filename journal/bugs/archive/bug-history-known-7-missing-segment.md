# Every replica lacked a segment that the archive had

- **Found by:** a model checking records of requests
- **Symptom:** No replica started, although the archive held the whole log.
- **Cause:** Without a leader, a log that had lost its start was refused until the operator accepted the loss.
- **Fix:** If this log's epoch owns the archive, and the archive restores a position at or after the gap, the lost part counts as trimmed.
- **Test:** `segment_that_only_the_archive_has_counts_as_trimmed`, and `log_gives_no_position_after_every_replica_lost_its_newest_segment` for the refusal below.
- **Cost:** The loss of one of the two newest segments on every replica is still refused. The archive proves nothing about the end of the
  saved log, and has neither its sessions nor its terms.
