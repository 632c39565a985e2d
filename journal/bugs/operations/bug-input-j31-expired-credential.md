# An expired credential kept its connections

- **Found by:** a model testing input and configuration.
- **Symptom:** it appended and read 14 s after its expiry.
- **Cause:** certificates were checked again only when `authority.pem` changed.
- **Fix:** see ../client/bug-clients-revoked-node-keeps-connections.md.
- **Test:** `connections_end_when_their_credential_expires`.
- **Cost:** a connection that outlasts its certificate is opened again, also after a renewal.
