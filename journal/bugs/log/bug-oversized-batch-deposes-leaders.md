# A batch of many sparse pages deposed each leader

- **Found by:** a model testing the store's fixes.
- **Symptom:** one valid batch with 800,000 pages in different stripes caused 67 elections in 100 s and got no outcome. Another writer fell from
  41 to 5 appends/s.
- **Cause:** the replica's step estimated the batch's index with one tree insertion for each stripe, for every resend. That took longer than the
  election timeout, and each new leader started again.
- **Fix:** that estimate tracks at most 32,768 stripes, and counts each further record as a new stripe, which is an upper bound. If the bound does not
  fit, the [exact measurement](../client/bug-large-batch-waits-forever.md) on a blocking thread decides.
- **Test:** `estimate_with_a_stripe_limit_is_an_upper_bound_and_tracks_no_further_stripes`. No test counts elections, since they depend on CPU time.
- **Cost:** a batch of more than 32,768 stripes that fits, but whose bound does not, waits for the workers' answer and one resend. The step still
  parses each resend, as it parses every batch.
