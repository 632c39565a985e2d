# A subscription was fenced after a leader change

- **Found by:** a model testing the log.
- **Symptom:** A subscription from a saved position failed with `Fenced`, or hung, if it first reached a partitioned former leader.
- **Cause:** The client took its origin from a replica that had not saved the position. Replicas accepted such an earlier term only from
  subscribers to whole batches, so `subscribe_to_shards` remained affected.
- **Fix:** They accept it from every client. A page server's origin must still match exactly.
- **Test:** `subscription_from_past_the_end_continues_in_a_later_term`,
  `subscription_to_shards_from_past_the_end_continues_in_a_later_term`.
- **Cost:** None.
