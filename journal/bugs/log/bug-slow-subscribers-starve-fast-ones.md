# Slow subscribers stopped a replica's fast subscribers while they caught up

- **Found by:** a model testing the clients. No release has this bug.
- **Symptom:** 12 subscribers read batches of 20 MB over a link of 16 Mbit/s. Local subscribers at the end of the log got only empty frames for 59 s, the whole run.
  With 75 subscribers, batches of 512 KiB and 100 Mbit/s, they waited 19 to 24 s. The earlier waits were 0.2 s and 1.3 s.
- **Cause:** an attempt to fix [another bug](bug-t11rec-slow-subscribers-reset-each-other.md) kept a subscriber that a slow link delayed. `may_exceed_room` admits a batch
  beyond the 64 MiB for clients' subscriptions, so `make_room` had no room even for 30 bytes. `defer_clients` gave freed room to the lowest position, which was a slow subscriber's.
- **Fix:** that attempt is reverted.
- **Test:** `slow_link_leaves_room_for_a_small_batch_of_another_subscriber`.
- **Cost:** the other bug is open again.
