# Elections never finish with slow syncs

- **Found by:** a model testing disk faults.
- **Symptom:** With syncs of 2.5 s there was no leader for 80 s.
- **Cause:** A candidate dropped its election at a timeout that allowed for syncs of at most 1 s.
- **Fix:** A late vote still wins the election, until the term changes. The limit also doubles with each failed election.
- **Rejected:** The doubling alone. It passed in simulated time, but not on the slow file system.
- **Test:** `election_ends_with_syncs_of_several_seconds`.
- **Cost:** None.
