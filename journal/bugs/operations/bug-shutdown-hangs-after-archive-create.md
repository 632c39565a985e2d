# A shutdown that waited for a lost archive never ended

- **Found by:** a model testing the PostgreSQL fixes.
- **Symptom:** after `archive create`, the primary still retried, and kept its directory locked.
- **Cause:** the task that follows a new archive ended before the last snapshot.
- **Fix:** the shutdown follows a new archive too.
- **Test:** `shutdown_that_waits_for_a_lost_archive_ends_in_the_new_one`.
- **Cost:** none.
