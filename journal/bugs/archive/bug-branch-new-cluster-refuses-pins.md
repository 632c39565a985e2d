# A new cluster refused a branch with "finish the upgrade"

- **Found by:** a model that created a branch in a cluster's first 10 s.
- **Cause:** the first owner was written for replicas of 0.2.0, and only the next check of the ownership allowed origins in names, which a pin needs.
- **Fix:** no replica of 0.2.0 can run, so every claim allows them. The second step is gone.
- **Test:** `restore_keeps_its_position_past_the_retention_of_a_running_source` no longer waits for that step.
- **Cost:** none.
