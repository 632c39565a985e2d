# Turning `enable_test_features` off stopped replay

- **Found by:** a model testing input and configuration.
- **Symptom:** page servers and `export` could not pass a saved compute record.
- **Cause:** `split_batch` held a rule for admission, and also splits saved batches.
- **Fix:** such rules are in `split_new_batch`, which only the leader calls.
- **Test:** `saved_compute_record_is_replayed_without_test_features`.
- **Cost:** none.
