# A page server's credential could replicate and append

- **Found by:** a model testing input and configuration.
- **Symptom:** it raised the leader's term, and appended through `accept_forwarding`.
- **Cause:** all nodes share one role, and a message's sender was not compared with the certificate.
- **Fix:** replication, forwarding and repair need a certificate with a log replica's name. Replication messages and progress reports must
  name the certificate's own node.
- **Test:** `every_request_type_is_refused_to_every_role_that_is_too_weak` and `node_cannot_speak_for_another_node`.
- **Cost:** none. Existing certificates have these names.
