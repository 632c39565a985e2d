# A dead primary looked healthy

- **Found by:** a model trying the product as an operator.
- **Symptom:** after a primary was killed, `status` exited with 0, `/readyz` was 200, and the only alert was a warning after 45 s.
- **Cause:** a silent persistent writer counted as a failure only after a shared writer had been refused, and a PostgreSQL cluster has none.
  The log could not be stricter, because a clean stop left the session open too.
- **Fix:** a silent persistent writer always fails the checks. A primary's clean shutdown, a stream's stop and `end-stream` close their session, and
  nothing else does: dropping a writer after an error used to close it if the process lived long enough. Without a session, a PostgreSQL cluster has the
  warning `no_primary`, so `writers close` no longer clears every sign.
- **Test:** `dead_primary_fails_status_and_a_stopped_one_is_a_warning`, `dead_stream_fails_status_and_a_stopped_one_is_a_warning` and
  `dead_persistent_writer_is_reported_until_an_operator_closes_it`.
- **Cost:** a stop waits up to 3 s for an unreachable log, and then reads as a crash. A new log leader needs 3 s to see the silence again.

Failing whenever no primary runs was rejected: a new import and a planned stop would page the operator.
The agent renews the session, so a hung PostgreSQL under a live agent still looks healthy.
