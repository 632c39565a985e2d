# One leader change stalled a client's 4,000 writers for a minute

- **Found by:** a model testing limits on real processes.
- **Symptom:** a client with TLS and half a CPU needed 32 to 63 s for one append of each writer, and opened 30,000 connections.
- **Cause:** each waiting writer polled the other replicas and probed the leader, on the thread that does the handshakes. Probes then missed their
  200 ms, so the client changed its route. That dropped every connection and unfinished handshake, which delayed the next probes.
- **Fix:** the waiting calls share one watcher task for each silent replica (client/src/leader_watcher.rs). At most 64 writers at once open a connection
  on a route, and a writer whose turn comes first checks that the replica is still the presumed leader.
- **Test:** `polls_for_another_leader_do_not_grow_with_the_waiting_writers`, `writers_take_turns_for_their_handshakes`.
- **Measured:** with an unoptimized client on a loaded machine, two rounds took 119 CPU seconds and left most batches unsaved, and now take 13 to 15. An optimized one takes 7.3 to 7.4.
- **Cost:** thousands of writers far from the leader reconnect in groups of 64, each in about three round trips.
- **Rejected:** a lock whose holder polls for all. It needs no task, but a suspended future that holds it would hide a new leader from every other call.
