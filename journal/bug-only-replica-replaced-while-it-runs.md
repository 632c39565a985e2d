# The only replica was replaced while its old process lived

- **Found by:** a model reading the fix of bug-record-replace-replica-split-brain.md.
- **Symptom:** under `no_archive`, `log replace-replica` succeeded while the only replica was paused. Both processes then acknowledged appends at the same positions.
- **Cause:** the command took silence for a stopped process. Elsewhere that is safe, because the peers or the archive fence the old one.
- **Fix:** for such a cluster, the command refuses until the operator adds `--old-replica-is-stopped`. It does so also after a refused connection, which a firewall or a
  restarting process gives too.
- **Test:** `only_replica_without_an_archive_is_replaced_only_if_its_old_process_is_stopped`.
- **Cost:** a script that moves such a replica needs the option.
- **Still open:** a copy of the disk that starts without the command, behind a moved DNS name or an edited `cluster.toml` (`old_process_of_a_replaced_only_replica_acknowledges_nothing`).
- **Why no fence is possible:** an old process that reaches only its writers sees exactly what it sees while every page server is down, when it must keep saving. The new process
  has the files of a restarted replica, or of a legitimate copy of the cluster. Only a lease from a majority of page servers separates the two. With two servers, one
  server's outage would then stop writes, which `copies = 2` promises to survive.
