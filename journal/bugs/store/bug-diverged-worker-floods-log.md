# A diverged worker flooded its log

- **Found by:** a test that failed intermittently, and was then changed to search the whole log.
- **Symptom:** 48 lines a second, which buried the message that names the remedy.
- **Cause:** the worker logged every refused subscription at the info level.
- **Fix:** a failure within 3 s of the same replica's previous one is logged at the debug level. That covers every lasting refusal.
- **Test:** `store_of_a_lost_log_is_refused_whatever_its_lineage_file_says`.
- **Cost:** none. The worker still repeats its subscriptions.
