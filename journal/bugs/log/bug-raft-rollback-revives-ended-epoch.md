# Older disks revived an epoch that a forced recovery had ended

- **Found by:** a model that tested release 0.3.0 on real processes.
- **Symptom:** under `no_archive`, copies from before a forced recovery kept acknowledging appends, although the page servers had records of the later epoch.
- **Cause:** only evidence of the leader's own epoch counted, and a report did not say from which epochs its own descends.
- **Fix:** reports and replicas' views name their ended epochs, and `Lineage::classify_epoch` compares them. A later epoch is recorded as a loss, whatever the election was. A sibling stops a rebooted log while it reports.
- **Test:** `rollback_of_a_majority_stops_the_log_and_its_remedies_lose_no_further_record`, `worker_or_replica_of_a_later_epoch_stops_the_log`.
