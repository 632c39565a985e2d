# One silent name server prevented every new connection

- **Found by:** a model that silenced the first of two name servers.
- **Symptom:** each lookup took 5 s. No restarted node rejoined, and `status` reported that no replica answered.
- **Cause:** the lookup ran inside the 2 s timeout of a connection, and its late result was dropped. It also ran in the runtime's blocking pool, which a hung archive can fill.
- **Fix:** `transport/src/resolver.rs` runs one lookup for each name on its own thread, and keeps the last addresses. A connection waits for the first lookup without a timeout, and for a later one for 200 ms.
  A client's first status call resolves the names before its 2 s for each node begin.
- **Rejected:** one cache for the process. A forked child would inherit a lookup whose thread it lacks. A resolver library would ignore `nsswitch.conf`.
- **Test:** `lookup_outlasts_its_callers` and `name_keeps_its_addresses_until_a_lookup_succeeds`.
- **Cost:** after a name has moved, one attempt may still use the old address if the lookup is slow. The handshake checks the node's identity.
