# Elections never finish with slow syncs

- **Found by:** a model testing disk faults.
- **Symptom:** With syncs of 2.5 s there was no leader for 80 s.
- **Cause:** An election's timeout allowed for syncs of at most 1 s.
- **Fix:** That limit doubles with each failed election.
- **Test:** `election_ends_with_syncs_of_several_seconds`.
- **Cost:** None.
