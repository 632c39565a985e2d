# A clone of the only replica took the archive

- **Found by:** a model fixing the same bug for three replicas.
- **Symptom:** a cloned volume at a new address, with the original's host name, path and inode, served without `archive claim`. The original stopped.
- **Cause:** the only replica's directory always proved its ownership, because a move and a clone are equal in every file and no peer can confirm either.
- **Fix:** they differ outside the directory: `log replace-replica` stores a move on the page servers. At another address than the owner's, the directory now counts only
  if a page server lists that address. While one is silent, the replica reports `archive_unverified`. It publishes its own address only once it owns the archive, so that it cannot confirm itself.
- **Test:** `clone_of_the_only_replica_does_not_own_the_archive` and `moved_only_replica_reports_no_conflict_while_the_page_servers_are_down`.
- **Cost:** the first start after a move needs a running page server. An edit of the only replica's address without `log replace-replica` needs that command, or `archive claim`.
