# Unmounted disks started a new cluster

- **Found by:** a model reviewing the design; a model checking known limits reproduced it.
- **Symptom:** with every data directory and the archive empty, saved pages read as unwritten.
- **Cause:** nothing outside those mounts recorded that the cluster had a log.
- **Fix:** when the first writer opens, each replica writes a witness file beside `cluster.toml`. An empty replica that has a witness, or
  cannot write one, sends no message until a peer has a log, and a first leader needs every vote. A single replica, or one with another log,
  refuses to start. This also covers `no_archive`.
- **Failed attempt:** an unwritable witness was at first only reported. Earlier systemd units make `/etc` read-only, so their clusters still
  started afresh.
- **Test:** `cluster_does_not_start_afresh_on_empty_mount_points`, `single_replica_refuses_to_start_without_its_log` and
  `replica_that_cannot_write_its_witness_continues_a_log_but_begins_none`.
- **Cost:** a first start needs a writable witness directory. To start an empty log under the same `cluster_id`, the operator deletes the
  witnesses.
