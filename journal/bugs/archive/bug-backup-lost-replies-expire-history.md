# Lost replies expired the archive's history early

- **Found by:** a model testing backups.
- **Symptom:** with writes applied but answered with 504, a retention of 160 s ended after 77 s.
- **Cause:** each failed pass added the same running time to `ages` again.
- **Fix:** unrecorded time has an id, and `ages` stores how much of it is included.
- **Test:** `time_of_a_pass_whose_reply_was_lost_counts_once`.
- **Cost:** `ages` has a new field, which older releases ignore.
