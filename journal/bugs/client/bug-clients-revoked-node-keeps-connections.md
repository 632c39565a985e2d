# A revoked node kept the connections that others had opened

- **Found by:** a model testing the clients.
- **Symptom:** a revoked replica received new records, and a client accepted a revoked server's pages.
- **Cause:** only the accepting end checked certificates again.
- **Fix:** each TLS connection, at both ends, checks its peer's chain again after a change of the files and at its expiry.
- **Test:** `connections_to_a_node_end_when_its_authority_is_removed`.
- **Cost:** one timer a second and one more verification for each TLS connection. An accepted one needs one descriptor instead of two.
