# Writes before the first page server's report stopped the cluster

- **Found by:** a model testing real processes.
- **Symptom:** a million new stripes were admitted before any page server had started. The workers then stopped before the end of the log.
- **Cause:** nothing limited new pages without a report.
- **Fix:** the leader assumes a quarter of the least configured memory of a worker.
- **Test:** `configured_memory_limits_new_pages_before_the_first_report`.
- **Cost:** a cluster without running page servers stops writers of new pages earlier.
