# Two empty disks restart the log in the same epoch

- **Found by:** a model testing the log service.
- **Symptom:** One position was acknowledged twice in an epoch, and page servers served the first batch.
- **Cause:** Any log without records counted as new, although its survivor had an epoch. A subscriber whose origin
  contradicted the lineage was accepted.
- **Fix:** Only a log without entries is new. A contradicting subscriber is refused within an epoch too.
- **Test:** `two_empty_disks_do_not_continue_a_log_without_records`,
  `older_disks_give_no_position_while_a_replica_holds_other_records`.
- **Cost:** Losing a majority of disks before the first record needs a forced recovery.
