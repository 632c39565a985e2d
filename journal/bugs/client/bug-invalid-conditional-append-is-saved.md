# A conditional append was saved after it was reported as invalid

- **Found by:** a model reading the writer's window, and then on real processes.
- **Symptom:** During an upgrade from 0.2.0, an append was delayed on a lost connection, and its resent copy failed with `Invalid`, which
  means not saved. The last node was upgraded, and the delayed copy was saved.
- **Cause:** The writer took `Invalid` for a property of the batch. For a condition it depends on the cluster version. A conflict also
  precedes validation, so a delayed invalid batch can use its sequence number and admit the batches that were reported as aborted.
- **Fix:** If the invalid append has a condition, each batch that was sent without a reply has an unknown outcome.
- **Test:** `invalid_conditional_append_after_a_lost_reply_is_an_unknown_outcome`.
- **Cost:** A malformed conditional batch during a failover also gives `OutcomeUnknown`.
