# A client that alone could not reach the leader lost or could not open its exclusive writer

- **Found by:** a model checking a record of requests. A model testing the core saw a live writer expire.
- **Symptom:** `open_exclusive_writer` failed for as long as one link was cut.
- **Cause:** only appends and `open_writer` changed their route to a follower.
- **Fix:** `get_saved_position` and the calls for sessions and leases change it too, without asking for a handover.
- **Test:** `lone_client_that_cannot_reach_the_leader_opens_an_exclusive_writer`.
- **Cost:** such a call probes the leader once it has waited 100 ms.
