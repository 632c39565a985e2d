# An unconfirmed store of 0.1.0 counted as a complete copy

- **Found by:** a model reading the fixes of the comparison.
- **Symptom:** a move to a server with a foreign, unconfirmed store ended, after which the leader drops the old copy. `log force-recover` told the
  operator to empty the only confirmed copy.
- **Cause:** only the server's status showed that it did not serve. Its progress reports, and so placement and trimming, did not.
  `log force-recover` counted ready shards, and also took an untrimmed log for a source of imported pages.
- **Fix:** until its stores are confirmed, a server reports that it does not serve and follows no map, which leaders of every release count as no
  copy. `log force-recover` skips a server with `store_unverified`, and counts the log only in a cluster that started empty. A copy that is
  leaving can now confirm a store.
- **Test:** `unconfirmed_store_does_not_complete_a_move` and `operator_is_not_told_to_erase_a_copy_for_an_unconfirmed_store`.
- **Cost:** a `no_archive` log is not trimmed during the comparison.
