# The old replicas acknowledged appends after `archive claim`

- **Found by:** a model testing the operator's tools.
- **Symptom:** about 200 appends in 5 s, none of which the new owner had.
- **Cause:** the command returned once it had written the owner, which replicas read only every 10 s, and never during a long upload.
- **Fix:** the command tells each old replica, which stores that and withholds every later acknowledgement. Unless all confirm, it waits for
  the next periodic check, which no longer depends on uploads. Only then does it let the new replicas serve. It refuses while an old replica
  is silent or has saved more.
- **Limit:** a replica that neither the command nor the archive can reach still serves. Only a lease from the archive could stop it, and
  every outage of the archive would then stop writes.
- **Test:** `claim_fences_the_old_replicas_before_it_returns_and_across_restarts` and
  `claim_is_refused_while_an_old_replica_is_silent_or_has_saved_more`.
- **Cost:** a claim takes 12 s if an old replica is stopped, and needs `--old-replicas-are-stopped` if one is silent.
