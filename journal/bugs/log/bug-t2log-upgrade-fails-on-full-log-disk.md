# A log replica with a full disk exited at its upgrade

- **Found by:** a model testing the log service.
- **Symptom:** "No space left on device", without a path.
- **Cause:** raising the directory's version wrote a new `identity.toml` and renamed it.
- **Fix:** the file keeps its length and fits one sector, which disks write atomically, so it is overwritten. An error names the directory.
- **Rejected:** deleting a spare segment for room. A full log needs its spare files to commit and trim.
- **Test:** `directory_version_is_raised_on_a_full_file_system`.
- **Cost:** none. A page server still needs free space to migrate a store of 0.1.0.
