# A deletion kept a damaged segment

- **Found by:** a model that tested the fixes for 0.4.0 on real processes.
- **Symptom:** the segment stayed after `branch delete`, and no branch could be created on that URL. No release has this bug.
- **Cause:** every object without a readable envelope counted as a user's file.
- **Fix:** it is deleted if its name has a position or a generation, and it is in no nested archive.
- **Test:** `deletion_removes_a_damaged_segment_and_keeps_the_file_of_a_user`.
