# Two older disks lose a saved record

- **Found by:** a model checking the project's known limits.
- **Symptom:** The saved position fell from 56 to 28, and the page at 56 was the older one.
- **Cause:** A quorum outvotes only one older disk, and the leader ignored most other evidence.
- **Fix:** A leader that no proven majority has elected waits 1 s. It gives no position while a page server, a replica or a
  writer (`confirm_append`, sent when its connection ends) knows of more. A subscriber with other records in the same epoch
  is fenced. Without any such witness no fix is possible: every disk and process is then exactly as after a reboot before the
  lost append. A witness that reports late [stops the log too](../../design/log/late-evidence-of-loss.md).
- **Rejected:** Treating a directory with a new inode as older. It misses snapshots, and stops every copied cluster.
- **Test:** The three `older_disks_give_no_position_…` tests.
- **Cost:** 1 s more after a reboot of most replicas, and one request from each writer after a failover.
