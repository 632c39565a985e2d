# The documented deployment listened only on loopback on Debian

- **Found by:** a model that deployed on network namespaces with Debian's `/etc/hosts`.
- **Symptom:** every connection between machines was refused, and no message named the cause.
- **Cause:** Debian and Ubuntu resolve the machine's own name to 127.0.1.1, and a node bound the first address of its name.
- **Fix:** without a `listen_address`, a name that resolves to loopback means every interface. The configuration already needs TLS or `allow_plaintext` for any name but `localhost`.
  If another log replica's host resolves to loopback too, the names are aliases of one machine and may share a port, so the node binds its own. Each node logs its socket's address.
- **Rejected:** a warning, since the default must work. `0.0.0.0` in the files of `init` would not repair existing files, and would turn off the checks for nodes that share a host.
- **Test:** `own_name_that_resolves_to_loopback_listens_on_every_interface`.
- **Cost:** a cluster on one machine that uses that machine's name is now reachable from others.
