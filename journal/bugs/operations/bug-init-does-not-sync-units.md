# `init` did not sync its systemd units

- **Found by:** a model testing disk faults.
- **Symptom:** `cluster.toml` was durable while the units and the links under `hosts/` were not, and `init` refuses to run again.
- **Cause:** they were written with plain calls.
- **Fix:** the units are written like `cluster.toml`, and the links' directories are synced.
- **Test:** `init_replaces_a_systemd_unit_atomically`. No test covers the links.
- **Cost:** a few syncs for each host.
