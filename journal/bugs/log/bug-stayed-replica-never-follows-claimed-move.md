# The replica that stayed never followed a claimed move

- **Found by:** a model testing the fix of bug-t10log-two-moved-replicas-after-earlier-move.md, which caused it.
- **Symptom:** two replicas that had each had a `log replace-replica` moved at once and claimed the archive. The third had restarted with the new `cluster.toml`, but dialed
  their former addresses. A stop of one of the two halted writes, and after a restart of all nodes the log had no leader.
- **Cause:** after the edit, the third replica learned the earlier moves again from the page servers. No node that it could reach listed the new addresses.
  It also forgot the edit at its next start, and from then on ignored those addresses as a majority that had moved at once.
- **Fix:** `replica-addresses.json` keeps the edit until a node lists a move to the edited address. A relocated or empty replica that is granted a claim for exactly its
  configured addresses makes those supersede the moves that it has learned.
- **Test:** `replica_that_stays_follows_a_claim_after_earlier_moves` and `edit_outlasts_a_restart_until_its_addresses_are_published`.
- **Cost:** one more field in `replica-addresses.json`, which is false if absent and which earlier releases ignore.
