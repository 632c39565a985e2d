# Five replicas lose a record with one empty and one older disk

- **Found by:** a model testing the log service.
- **Symptom:** Four replicas elected a leader that lacked a saved batch.
- **Cause:** A quorum left out the stale disks or one unproven disk, but not both.
- **Fix:** It leaves out both.
- **Test:** `quorum_outvotes_an_older_disk_in_addition_to_the_stale_ones`, and
  `empty_disks_beside_an_older_one_lose_no_committed_entry` in the model check.
- **Cost:** Three replicas need a forced recovery if one loses its disk and another reboots before it has caught up. That
  state cannot be told from this loss. The simulator now runs that recovery, and requires that it loses nothing.
