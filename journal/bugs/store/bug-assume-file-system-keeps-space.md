# On btrfs or large blocks, a full disk stopped writes for good

- **Found by:** a model testing the code's assumptions about Linux, on loop devices.
- **Symptom:** on btrfs, random overwrites stopped while the files took a third of the disk. With ext4's `bigalloc` or XFS blocks of 64 KiB, a truncation of half of the pages freed nothing.
- **Cause:** the disk budget assumes that an overwrite needs no space, and that a hole of 8 KiB frees it. The log recycles its segments on the first assumption.
- **Fix:** a node refuses a new directory on a file system that copies on write, by its type, and names it. A page server also punches one page out of a file without a name,
  and refuses if that frees no block or is unsupported. A directory with data opens with a warning.
- **Test:** `new_directory_is_refused_where_a_truncation_could_free_no_space` uses ramfs. btrfs and large blocks need root, and were checked on loop devices, also with data of an earlier build.
- **Failed attempt:** `FS_NOCOW_FL` with extents of 2 MiB. Holes of 128 KiB in half of a 64 MiB file freed 32 MiB on ext4, but 0 on btrfs with or without the flag,
  although `st_blocks` fell by 32 MiB on each. So the probe cannot replace the list of types.
- **Rejected:** counting free image slots that are still allocated. The journal and the runs cannot use them, and they need space before any image is written.
- **Remains:** existing directories keep the bug, and an overlay hides the type of the file system below it. ZFS, bcachefs and NILFS are refused for their design, and were not run.
