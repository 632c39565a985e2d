# Overlapping exports mixed two positions

- **Found by:** a model testing backups.
- **Symptom:** both runs exited with 0, and the files held half of a batch.
- **Cause:** nothing locked the output directory.
- **Fix:** `export` locks the directory first.
- **Test:** `only_one_of_two_concurrent_exports_succeeds`.
- **Cost:** none. NFS does not share a directory's lock between hosts.
