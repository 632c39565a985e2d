# An idle Python client accepted pages from a revoked page server

- **Found by:** a model running the script of a fixed bug, which failed in 1 of 27 runs.
- **Symptom:** 14 s after the revocation, a client read 64 pages from the revoked server.
- **Cause:** only a timer task checked a connection's certificate again. Python drives its read connections only during a call, so no timer runs between calls.
  The next call writes its request before the runtime runs at all, and the reply then races with the overdue timer. A paused process has the same race.
- **Fix:** every socket read and write of a TLS connection checks the certificate if the last check is 1 s old. The timer remains for idle connections.
- **Test:** `suspended_runtime_accepts_no_reply_of_a_revoked_node` and `suspended_runtime_sends_nothing_to_a_revoked_node`.
- **Cost:** one read of the monotonic clock for each system call. It was not measured.

The failure was rare because a call for 64 pages also needs a failover from the stopped copy, which gives the timer time to win. With 30 idle clients
in each of 4 clusters of 0.2.0, these many got pages from the revoked server:

| First call after the revocation | Client of 0.2.0 | With the fix |
|---|---|---|
| 64 pages | 1 of 120 | 0 of 120 |
| One page | 42 of 120 | 0 of 120 |

A thread for Python's reads would have hidden the race at two wake-ups a call, and left it in paused processes.
