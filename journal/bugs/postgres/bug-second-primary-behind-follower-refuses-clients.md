# A primary that reached only the log's followers refused all clients, and was not replaced

- **Found by:** a model that tested failover.
- **Symptom:** After one link had failed, no node committed for 37 s, and `status` passed.
- **Cause:** Appends changed their route, and counted as signs of life. The node's reports have their own client and never did, so its serving deadline passed.
- **Fix:** Reports and the other small calls of a compute node change their route as appends do. The leader ignores the appends of a candidate that has not reported for its `--failover-after`.
- **Test:** `client_whose_connections_the_leader_refuses_uses_a_distant_follower`, `candidate_that_appends_without_reports_is_replaced`.
- **Rejected:** Letting every call change its route. A large request on a slow link delays the probe behind it, and would restart at each change.
