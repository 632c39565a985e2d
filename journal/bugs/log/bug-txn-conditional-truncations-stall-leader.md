# Conditional truncations stopped every writer for seconds

- **Found by:** a model testing the clients on real processes.
- **Symptom:** 200 truncations with a position 55 MB old delayed another writer's append by up to 3 s.
- **Cause:** Each one split the whole log since its position again.
- **Fix:** The leader keeps a summary of each chunk that it has read. Ending the leader's step after a scan was rejected: the other writer would still
  wait behind the queued batches.
- **Test:** `conditional_truncation_is_refused_exactly_if_one_of_its_pages_has_changed` shows that summaries change no answer. It does not measure
  time.
- **Cost:** 32 bytes for each file in each chunk. Such a conflict names only the pages of the first chunk that has any.
