# A full `/dev/shm` stopped a log replica with a misleading error

- **Found by:** a model that filled a container's `/dev/shm`.
- **Symptom:** "cannot open the log: No space left on device", although the data disk had space.
- **Cause:** only the opening of the high-water mark named its path, and not its write.
- **Fix:** every error of that file names it. The replica still does not start: without a mark, it could not notice an older disk.
- **Test:** `failed_write_names_the_mark`.
- **Cost:** none.
