# A repair destroyed intact, leased versions

- **Found by:** a model testing the page store.
- **Symptom:** with a different version damaged on each copy, two of three versions became corrupt on both.
- **Cause:** a repair deleted the page's whole history when it installed the peer's newest interval.
- **Fix:** each interval replaces only the positions that it covers. A run that spans its start gets a second reference. An interval that is
  damaged on the peer is skipped, and the repair continues before it.
- **Test:** `interrupted_repair_keeps_the_older_history` and `repair_skips_a_version_that_is_damaged_on_the_peer`. The random histories no
  longer tolerate an error after an unfinished repair.
- **Cost:** two new journal entries in store format 3. While one version is damaged on every copy, each attempt copies the page's other
  versions again.
