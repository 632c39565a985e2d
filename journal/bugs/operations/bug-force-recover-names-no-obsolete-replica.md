# `log force-recover` took a prefix of the surviving log for another log

- **Found by:** two models, each in one run of random operator actions. A model testing the log service isolated it.
- **Symptom:** after an earlier forced recovery, emptied replicas had copied a prefix of the surviving leader's log. The next `log force-recover` refused "logs of different epochs".
- **Cause:** a replica has the epoch of its last entry. A prefix that ends before the earlier recovery has the ended epoch, as a lost disk that has returned does.
- **Fix:** an untrusted disk is accepted if the leader of its last entry also wrote the next record of the longest log, which proves a prefix. Otherwise, if the longest log's lineage includes the other epoch, the refusal names that replica. Without a leader, it stays empty after a restart on an empty directory.
- **Why it still refuses at the end of a term:** a returned disk can hold committed entries without records that the recovery dropped.
- **Test:** `log_of_an_ended_epoch_is_a_partial_copy_only_inside_its_last_term` and `replica_of_an_ended_epoch_is_named`.
- **Cost:** none.
