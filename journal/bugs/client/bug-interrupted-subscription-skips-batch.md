# An interrupted Python subscription skipped a batch

- **Found by:** a model running every reproduction again. That of bug-clients-subscription-cancel-no-failover.md still failed in 2 of 3 runs.
- **Symptom:** after an exception from a signal handler, such as `KeyboardInterrupt`, the next call returned a later batch.
- **Cause:** a waiting call checks signals only periodically. If the batch arrived between a signal and the next check, the call returned it,
  and the handler raised before the caller had stored it.
- **Fix:** the call checks signals again before it takes the batch, which otherwise stays for the next call. As for any Python iterator, a
  signal in the microseconds between that check and the caller's assignment still discards the value.
- **Test:** `test_interrupted_subscription_keeps_the_batch_that_arrived_meanwhile`.
- **Cost:** one check of signals for each batch.
