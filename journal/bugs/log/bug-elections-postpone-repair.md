# Frequent elections postponed every repair

- **Found by:** a model reading the placement driver.
- **Symptom:** while each term was shorter than `rereplication_timeout`, a lost server's shards got no new copy.
- **Cause:** the leader measured silence from the start of its term. The timers for stalled and blocked servers had the same mistake.
- **Fix:** the leader's status lists how long each server has had each fault, and the followers already fetch it twice a second. A new leader continues a timer if it sees
  the same fault from the start of its term, for at least a second. Until it can judge, it continues the drain of a stalled or lagging server, whose moves it used to cancel.
- **Rejected:** timers that each replica keeps across its own terms, which a crash of the leader loses. Probes by the followers, which triple the handshakes at each worker.
- **Limit:** terms under a second detect no fault, and a restart of all replicas restarts the timers.
- **Test:** `lost_server_is_replaced_although_each_term_is_shorter_than_the_timeout`, `timer_continues_only_while_each_leader_sees_the_fault` and
  `new_leader_continues_a_drain_until_it_can_judge_the_server`.
- **Cost:** the optional field `fault_timers` in the placement status. A leader of 0.3.0 states none.
