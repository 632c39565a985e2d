# A large batch on a slow link causes endless elections

- **Found by:** a model testing the log service.
- **Symptom:** A 20 MiB batch was never saved at 250 Mbit/s.
- **Cause:** Heartbeats and probes queue behind the entry, and only a whole message counted as contact.
- **Fix:** A follower counts arriving bytes as a heartbeat, and answers. The leader keeps the link while it gets those
  answers. The time that the transfer has taken extends both timeouts.
- **Rejected:** Heartbeats alone. On a loaded machine, one stall in each transfer still restarted it.
- **Test:** `batch_that_takes_seconds_to_replicate_is_saved`, `stall_during_a_long_transfer_causes_no_election`.
- **Cost:** One timer for each replication message. A leader that falls silent during such a transfer is replaced up to 3 s
  later.
