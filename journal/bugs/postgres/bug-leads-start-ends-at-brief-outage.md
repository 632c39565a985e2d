# `postgres start` and `promote` gave up after 10 s without the log

- **Found by:** a model that tested an audit's leads.
- **Symptom:** They failed with a timeout, although a start may wait for a minute.
- **Cause:** Only the fence was repeated.
- **Fix:** `OutageRetry` repeats the whole start or promotion after any retryable error. A start that has fenced repeats its fence only against its own session.
- **Test:** `start_outlasts_a_timeout_of_each_call`, `read_node_and_its_promotion_outlast_a_timeout_of_each_call`. They passed once with a timeout of every method, in two minutes, and now have five methods.
- **Cost:** A start against a stopped cluster fails after a minute, unless `--timeout` is shorter.
