# A deleted branch recorded upload delays in the next archive

- **Found by:** a model that tested the fixes for 0.4.0 on real processes.
- **Symptom:** `archive position` refused the times of a new branch on the URL of a deleted one that still ran.
- **Cause:** a delay was written without a check of the identity, and read by its name alone.
- **Fix:** the writer checks the identity, and the reader ignores a delay of another archive.
- **Test:** `upload_delay_of_a_deleted_branch_does_not_apply_to_the_next_one`.
- **Cost:** one more read for each delay that is written or that applies.
