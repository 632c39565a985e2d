# A log that restarts of 0.1.0 had filled stayed full after the upgrade

- **Found by:** A model reading the journal. It was then reproduced with the 0.1.0 binary.
- **Symptom:** A log of 1 MB elected a leader, but committed nothing until `max_log_size` was raised.
- **Cause:** 0.1.0 used a segment for each start, including the reserved ones. Trimming needs a commit, and that needs a spare segment.
- **Fix:** The first start after 0.1.0 allocates the two reserved segments even past `max_log_size`. Spare segments beyond that size are
  removed once trimming frees them.
- **Test:** `log_that_restarts_of_the_first_release_have_filled_takes_writes_again`.
- **Cost:** Up to 64 MiB past `max_log_size` until the first trim. The file system must have that room.
