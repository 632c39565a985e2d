# A new log leader cancelled the re-replication of a dead page server

- **Found by:** a model running the tests while it paused log replicas.
- **Symptom:** right after each election, the shard map lost all loading copies. The repair started again after `rereplication_timeout`. With an election
  about every 15 s, the shards of a destroyed only copy were still unreadable after 140 s.
- **Cause:** a new leader counts silence from the start of its term, and the planner took a source that had not yet failed for one that had returned.
- **Fix:** a move is cancelled for its source only once that server has answered the leader's probe.
- **Test:** `new_leader_continues_a_rereplication_until_the_server_answers`.
- **Cost:** the moves of a cancelled drain continue while their source does not answer.
- **Limit:** a repair starts only after one leader has seen the silence for the whole `rereplication_timeout`.
