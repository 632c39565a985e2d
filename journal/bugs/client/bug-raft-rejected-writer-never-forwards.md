# A writer whose connections the leader refused did not append through a follower

- **Found by:** a model that tested the log.
- **Symptom:** With a round trip of 120 ms and a REJECT rule towards the leader, an append took over 30 s.
- **Cause:** Failures counted only if they were under 100 ms apart, but a caller visits the other replicas between two attempts.
- **Fix:** A run of failures ends only with a reply on that route. The direct route is left after 0.5 s, and one through a follower after 0.2 s.
- **Test:** `client_whose_connections_the_leader_refuses_uses_a_distant_follower`.
