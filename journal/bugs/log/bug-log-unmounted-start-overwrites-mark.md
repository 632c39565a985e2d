# A start on mount points makes the real disks stale

- **Found by:** a model testing the log service.
- **Symptom:** After the disks were mounted, all three replicas were `stale`.
- **Cause:** The start on the empty directory wrote a mark, which the real disk did not match.
- **Fix:** An empty, stale directory has confirmed nothing, so it writes no mark. A mark also names its log, and that of
  another log counts as none.
- **Test:** `start_on_an_empty_mount_point_does_not_make_the_real_disk_stale`,
  `disks_continue_after_another_log_has_replaced_their_marks`.
- **Cost:** One field in the mark.
