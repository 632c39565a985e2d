# Older disks reused the term of the records that they had lost

- **Found by:** a model following the leads about a subscriber's origin, a late page server and a repair with another entry.
- **Symptom:** the replicas were stopped, copied, started, and later given the copies. A page server that returned after the new log had passed its
  position served the lost batch. A replica that still had the lost log failed an assertion, or overwrote that log, from a damaged entry on, with the others' entries.
- **Cause:** both starts from the same disks elected a leader of the same term, so both histories had one origin. A repair compared only the epoch.
- **Fix:** an election without a proven majority skips a random number of terms, from 16 to 1,039. The page server is then fenced, and reported as
  `store_diverged`. A repair takes only entries whose terms the replica's own lineage allows.
- **Test:** `late_page_server_never_serves_the_records_that_older_disks_lack`, `damaged_entry_is_not_replaced_with_that_of_older_disks`.
- **Cost:** an epoch's million terms last for about 1,900 reboots of most replicas. The next one begins a new epoch, which ends every session.
- **Remaining:** two such histories still get the same term about once in 1,000 cases. A witness that reports late does not stop the log, which has
  already given out its positions again. Waiting for every page server would make a reboot depend on each of them.
