# The only replica was replaced while its old process lived

- **Found by:** a model reading the fix of bug-record-replace-replica-split-brain.md.
- **Symptom:** under `no_archive`, `log replace-replica` succeeded while the only replica was paused. Both processes then acknowledged appends at the same positions.
- **Cause:** the command took silence for a stopped process. Elsewhere that is safe, because the peers or the archive fence the old one.
- **Fix:** for such a cluster, the command is refused if the old address is silent for any page server, until the operator adds `--old-replica-is-stopped`. It needs upgraded page servers.
- **Rejected:** a refusal also after a refused connection. That is what the documented move of a stopped replica gives, so it would break every such move.
- **Test:** `only_replica_without_an_archive_is_replaced_only_if_its_old_process_is_stopped`.
- **Cost:** a move away from a lost machine needs the option.
- **Still open:** a copy of the disk that starts without the command, behind a moved DNS name or an edited `cluster.toml` (`old_process_of_a_replaced_only_replica_acknowledges_nothing`).
  Also an old process that is started again, or whose firewall refuses the page servers' connections.
- **Why no fence is possible:** an old process that reaches only its writers sees exactly what it sees while every page server is down, when it must keep saving. The new process
  has the files of a restarted replica, or of a legitimate copy of the cluster. Only a lease from a majority of page servers separates the two. With two servers, one
  server's outage would then stop writes, which `copies = 2` promises to survive.
