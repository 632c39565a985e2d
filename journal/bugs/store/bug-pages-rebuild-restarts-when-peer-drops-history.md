# A rebuild never finished while its peer dropped history

- **Found by:** a model testing real processes.
- **Symptom:** a wiped server loaded no shard in 70 s, and reported no problem.
- **Cause:** the peer turned `too_old` into `unavailable` at positions after the cluster's horizon, which is meant for clients. The copy failed and started over.
- **Fix:** a read of history keeps `too_old`, so the copy's own history starts there. A newest version that the peer has just dropped is requested again. Three failed copies in a row are `rebuild_failing`.
- **Test:** `dropped_history_is_too_old_for_a_copy_and_retryable_for_a_client`, and the simulator, whose workers drop history while shards move.
- **Cost:** none.
