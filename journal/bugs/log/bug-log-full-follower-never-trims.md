# A full follower never trims

- **Found by:** a model testing the log service.
- **Symptom:** After an archive outage, one replica stayed full although everything was archived.
- **Cause:** It compared the archive with its log only once it had the archive's end, for which it had no space.
- **Fix:** A full replica compares and trims the part that it has.
- **Test:** `full_follower_trims_behind_the_uploads_of_another_replica`.
- **Cost:** None.
