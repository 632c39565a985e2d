# `metrics_address` with the machine's own name listened only on loopback

- **Found by:** a model that tested [the same fix for a node's `address`](bug-user-own-host-name-binds-loopback.md).
- **Symptom:** On a machine that resolves its name to 127.0.1.1, other machines reached the node but not its endpoints. `--http-address` had the same code.
- **Cause:** Both bound the name directly.
- **Fix:** They share `resolve_own_address` with the node's listener.
- **Test:** `own_name_that_resolves_to_loopback_listens_on_every_interface` in `surgepage-monitoring`.
- **Cost:** Such a `metrics_address` is now off loopback, so a cluster with TLS serves HTTPS there.
