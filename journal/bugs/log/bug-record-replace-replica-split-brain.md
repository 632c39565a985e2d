# Two majorities after a replacement

- **Found by:** a model checking a record of clients' requests.
- **Symptom:** After `replace-replica` and a partition, the old and the new process each formed a majority and acknowledged
  different batches at one position.
- **Cause:** Only each replica's own address table decided which process counted, and one replica could miss the move for
  good.
- **Fix:** The entry that proves a disk records that proof (`consensus/proof.rs`). Votes and acknowledgements state theirs,
  and an earlier one counts as stale. That entry commits on a majority without the replica, so the old disk stops counting
  before the new one starts. Replicas also exchange addresses on their links.
- **Rejected:** A generation that the command stores on a majority. It misses a moved DNS name or an edited `cluster.toml`.
- **Test:** `replaced_process_that_keeps_running_loses_no_committed_entry` in the model check, which refutes the old rule
  (the new one was also safe in 11.4 million states with three terms and three entries), and simulator seeds 300 to 399,
  which detect the planted `CountReplacedDisk`.
- **Cost:** About 30 bytes in each vote and acknowledgement, a field in the mark and an annotation. Earlier releases ignore
  them, so they have no protection. A replica that is downgraded after its proof was recorded counts as stale.
- **Failed attempt:** At first a record did not supersede earlier proofs of the same process. A leader that reached the old
  process again thereby revived its first proof. The simulator found that once it split the peers between the two hosts.
