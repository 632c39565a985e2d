# `log force-recover` did not say which replica of two epochs to empty

- **Found by:** two models, each in one run of random operator actions.
- **Symptom:** after an earlier forced recovery, emptied replicas had copied a prefix of the surviving leader's log. The next `log force-recover` refused "logs of different epochs".
- **Cause:** a replica has the epoch of its last entry. A prefix that ends before the earlier recovery has the ended epoch, as a lost disk that has returned does.
- **Fix:** if the longest log's lineage includes the other epoch, the refusal names that replica. Without a leader, it stays empty after a restart on an empty directory.
- **Why it still refuses:** a returned disk can hold committed entries that the recovery dropped, and a log's end and epoch do not tell it from a prefix.
- **Test:** `replica_of_an_ended_epoch_is_named`, which makes the prefix from a copy of the survivor's directory.
- **Cost:** none.
