# One subscriber of a hanging archive stopped page servers

- **Found by:** a model checking a record of requests. A model testing unusual input found it too.
- **Symptom:** page servers got no log, although the replicas had it in memory.
- **Cause:** catch-up merged subscribers within 128 MiB, also across the trimmed position.
- **Fix:** subscribers of trimmed log have cohorts of their own.
- **Test:** `subscriber_of_a_hanging_archive_gets_heartbeats_and_holds_up_no_other`.
- **Cost:** none.
