# A repair that waited for disk space stopped replay for good

- **Found by:** a model reading the [fix for hot pages](bug-hot-page-never-repaired.md).
- **Symptom:** in a scripted worker with a full disk, the replayed position stayed before a damaged page's record.
- **Cause:** replay of a page stayed suspended until its reconstruction was installed, which waits for disk space and memory. Replay is what frees them.
- **Fix:** the suspension ends after 2 s without an installed interval. If replay then outdates the reconstruction, the page is reconstructed again.
- **Test:** `repair_that_waits_for_disk_space_does_not_stop_replay`. It was not tried on a real full disk.
- **Cost:** none.
