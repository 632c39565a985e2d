# A closed session consumed a slot's changes

**Found by** a model testing the connectors.

**Symptom.** In an outage of the log, the primary closed a consumer's connection. When the log returned, the backend ran the waiting statement, advanced the slot, and sent the rows to the closed socket.

**Cause.** The signal's handler only shut the socket down.

**Fix.** It also sets `ClientConnectionLost`, which ends the backend at its next check. The wait for the lease checks once more at its end, and a slot's save is undone as after a cancellation.

**Test.** `failover::statement_of_a_closed_session_takes_no_effect_when_the_log_returns`.

**Cost.** None.

**Rejected.** `ProcDiePending` would also end a commit's wait for a synchronous standby, and so make the commit visible early.
