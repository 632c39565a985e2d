# A follower that had missed a trim blocked the log after a reboot

- **Found by:** a model testing the core.
- **Symptom:** under `no_archive`, a follower caught up with a full log into its reserved segments. After a reboot of all machines, nothing was saved.
- **Cause:** only the leader's memory had the trim position, and a new leader knows none while a page server is silent. So the follower kept log that the
  others had trimmed, and had no room for the first entry, which unproven disks must all store.
- **Fix:** without an archive, the leader replicates its trim position as an annotation. A new epoch resets it.
- **Test:** `follower_that_missed_a_trim_repeats_it_while_no_page_server_reports`.
- **Cost:** a control entry for each MiB of trimming, and at most ten a second.
- **Remaining:** a replica whose disk is smaller than the others' untrimmed log still needs more space after such a reboot.
