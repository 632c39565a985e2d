# A repeated `close` succeeded after the first had discarded batches

- **Found by:** a model testing the clients.
- **Symptom:** in a log outage, Python's `close` raised a retryable error. The retry succeeded, with 0 of 10 batches saved.
- **Cause:** the session dropped its window and returned `Timeout`. The Python wrapper then had no writer left, and returned success.
- **Fix:** a timeout with a batch in flight is `OutcomeUnknown`, and every later `close` returns the same result. Only the request that ends
  the session is retried. One timeout covers both steps.
- **Test:** `close_that_abandons_a_batch_is_an_unknown_outcome` and `test_every_close_reports_an_abandoned_batch`.
- **Cost:** none.
