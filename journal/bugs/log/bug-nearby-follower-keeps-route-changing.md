# A client beside a follower changes its route for ever while the link to the leader is congested

This bug is open.

- **Found by:** a model testing the clients.
- **Symptom:** Round trips to the leader's site took 0.6 to 0.9 s. `get_saved_position` failed after 10 s, and a small append had no acknowledgement after 30 s.
- **Cause:** The nearby follower answered at once, so the client took the delay for a partition. Every route crossed the same queue. The client left each
  after 0.6 s, and sent its requests again.
- **Failed attempt:** 65af1c8 doubled the count of consecutive reports after which the route changes, whenever every route had failed. That ended this case.
  A model testing it found a worse one: after a partition of 20 s that healed only in part, a writer stayed on a dead route for over 60 s, because connection timeouts
  interrupted each run of reports. It is reverted. A fix would have to measure the time on each route.
- **Test:** none. It needs a shaped link between the replicas.
