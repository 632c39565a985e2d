# `export` succeeded although a write had failed

- **Found by:** a model testing disk faults.
- **Symptom:** after a remount, 32 of 12,800 pages were wrong.
- **Cause:** `syncfs` ran on a descriptor that was opened after the writes, so it missed an error that another caller had seen.
- **Fix:** the descriptor is opened before the first write, and each file is synced at the end.
- **Test:** `export_stays_incomplete_if_a_file_cannot_be_synced` covers the sync of each file. The descriptor's age takes a block device that fails
  writeback, so it was checked only with a loop device over FUSE.
- **Cost:** one sync for each file.
