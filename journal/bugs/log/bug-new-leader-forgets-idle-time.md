# A new leader restarted a dead exclusive writer's 8 s

- **Found by:** a model testing the promises.
- **Symptom:** 8 s after the writer's exit, a shared `open_writer` at a new leader got `Fenced`.
- **Cause:** Idle times were only in the leader's memory.
- **Fix:** From 2 s on, the leader replicates the idle time of an exclusive session that can expire, and a renewal or an append resets it. Only the next term
  uses the value, because a leader of an earlier release would not reset it. Time without a leader does not count, since a live writer cannot renew then.
- **Test:** `new_leader_continues_the_idle_time_of_an_exclusive_writer`, `dead_exclusive_writer_stays_expired_after_a_restart`.
- **Cost:** 13 control entries for each such silence. A leader change still forgets an idle time below 2 s.
