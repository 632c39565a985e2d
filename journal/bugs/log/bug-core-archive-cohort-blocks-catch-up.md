# Subscribers of archived log stopped a page server that needed only untrimmed log

- **Found by:** a model testing the core on real processes.
- **Symptom:** a restarted page server got no log for 23 s, while clients downloaded the trimmed log from a slow store.
- **Cause:** catch-up read `trimmed` from the core's status, where it was always 0, so the cohorts never split. The earlier fix's test had a subscriber that was close enough to join the live log.
- **Fix:** it asks the storage. The core's status has no such field.
- **Test:** `subscriber_of_a_hanging_archive_gets_heartbeats_and_holds_up_no_other`, with a second subscriber at the start of the log on disk.
- **Cost:** none.
