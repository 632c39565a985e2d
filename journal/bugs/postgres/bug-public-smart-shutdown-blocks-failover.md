# SIGTERM to the postmaster left the cluster without a primary

- **Found by:** a model that compared public reports of other systems.
- **Symptom:** With one open session, the primary refused connections indefinitely, and was listed as taking over.
- **Cause:** Only the agent's own shutdown counted as one.
- **Fix:** The agent reads `stopping` in `postmaster.pid`, and reports it. It makes the shutdown a fast one if the node is a candidate, or a primary with a successor.
- **Test:** `primary_that_accepts_no_session_is_replaced`, `only_node_serves_again_after_each_unrequested_stop`.
- **Cost:** `pg_ctl stop -m smart` no longer waits for sessions on those nodes.
