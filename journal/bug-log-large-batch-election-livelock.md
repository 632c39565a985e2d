# A large batch on a slow link causes endless elections

- **Found by:** a model testing the log service.
- **Symptom:** A 20 MiB batch was never saved at 250 Mbit/s.
- **Cause:** Heartbeats and probes queue behind the entry, and only a whole message counted as contact.
- **Fix:** A follower counts arriving bytes as a heartbeat, and answers. The leader keeps the link while it gets those
  answers.
- **Test:** `batch_that_takes_seconds_to_replicate_is_saved`.
- **Cost:** One timer for each replication message.
