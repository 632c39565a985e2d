# A log replica could not start on a full XFS file system

- **Found by:** a model testing disk faults
- **Symptom:** "cannot open the log: No space left on device".
- **Cause:** Each start allocated the existing vote file, for which XFS needs free blocks.
- **Fix:** Only a short or missing vote file is allocated.
- **Test:** `log_opens_on_a_disk_that_refuses_every_allocation`.
- **Cost:** None.
