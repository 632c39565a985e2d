# The limits of a dead last copy stopped writers

- **Found by:** a model reading an earlier fix.
- **Symptom:** a shard's last in-sync copy died while its memory or its long chains limited writers. They then saved nothing until the other copy had caught up.
- **Cause:** only a report advances a limit, and the dead copy stayed in the set until another one served.
- **Fix:** a copy that catches up within its lag bound replaces silent members that limit writers. As a last copy it leaves writers a fifth of its own rate.
- **Rejected:** ignoring a silent copy's limits. A pause of the only copy would admit a backlog whose history does not fit in its memory.
- **Limit:** writers still wait while the other copy is beyond its lag bound, or loads shards.
- **Test:** `limits_of_a_dead_last_copy_yield_to_a_copy_that_catches_up_within_its_bound`.
- **Cost:** none.
