# Subscribers never got trimmed log from a slow archive

- **Found by:** a model checking a record of requests. A model testing unusual input found it too.
- **Symptom:** a download of over 1 s (page servers) or 2 s (clients) was repeated for ever.
- **Cause:** the replica sent no heartbeat during a download.
- **Fix:** it sends heartbeats. After 4 s it refuses, so that the subscriber tries another replica, and doubles that timeout.
- **Test:** `subscriber_of_a_hanging_archive_gets_heartbeats_and_holds_up_no_other`.
- **Cost:** a subscriber stays 4 s or more with a replica whose archive hangs.
