# Two empty disks restart the log in the same epoch

- **Found by:** a model testing the log service.
- **Symptom:** One position was acknowledged twice in an epoch, and page servers served the first batch.
- **Cause:** Any log without records counted as new, although its survivor had an epoch. A subscriber whose origin
  contradicted the lineage was accepted.
- **Fix:** Only a log without entries is new. A contradicting subscriber is refused within an epoch too.
- **Test:** `two_empty_disks_do_not_continue_a_log_without_records`,
  `older_disks_give_no_position_while_a_replica_holds_other_records`.
- **Cost:** Losing a majority of disks before the first record needs a forced recovery.
- **Follow-up:** The refusal also fenced a client that had subscribed past the log's end and then met a later leader. A
  subscriber to whole batches may now name an earlier term, unless a leader without a proven majority came since.
  `subscription_from_past_the_end_continues_in_a_later_term` shows it.
