# Unread subscriptions ignored the limit on unread replies

- **Found by:** a model testing input and configuration.
- **Symptom:** 48 subscribers and one 20 MiB batch took 890 MiB for good.
- **Cause:** the limit applied only to connections that sent further requests, and each subscriber got its copy before any check.
- **Fix:** a client's subscription counts towards the limit, and gets a batch only when its copy fits. A connection that has read nothing
  for 500 ms is reset to make room.
- **Rejected:** only resetting connections above the limit: reading subscribers would reset each other without end.
- **Test:** `unread_subscriptions_stay_within_the_limit_on_unread_replies`, and `subscribers_that_read_get_a_large_batch_in_turns` against
  starvation.
- **Cost:** many subscribers get a large batch in turns. Page servers never wait for them.
- **Also needed:** with that limit alone, the replica still grew by 182 to 322 MiB. It now makes glibc return freed blocks of 8 MiB
  or more, which costs page faults for such batches. Their speed was not measured.
