# Slow subscribers stop a replica's fast subscribers while they catch up

- **State:** open. No record is lost or wrong. It is a regression of the fix in [bug-t11rec-slow-subscribers-reset-each-other.md](bug-t11rec-slow-subscribers-reset-each-other.md).
- **Found by:** a model testing the clients.
- **Symptom:** 12 subscribers read batches of 20 MB over a link of 16 Mbit/s. Local subscribers at the end of the log got only empty frames for 59 s, the whole run.
  With 75 subscribers, batches of 512 KiB and 100 Mbit/s, they waited 19 to 24 s. Before that fix, the waits were 0.2 s and 1.3 s.
- **Cause:** in `crates/log-server/src/subscription/memory_limit.rs`, `may_exceed_room` admits a batch beyond the 64 MiB for clients' subscriptions. `make_room` then
  has no room even for 30 bytes, and no longer resets a subscriber that a slow link delays. `defer_clients` gives freed room to the lowest position, which is a slow subscriber's.
  Page servers do not wait. PostgreSQL read nodes use such a subscription; none was tried.
- **Fix:** none was tried. An exemption for small batches would help only until the fast subscriber needs a large one. Subscribers that keep up need room of their own.
- **Test:** `slow_link_leaves_room_for_a_small_batch_of_another_subscriber`, which is expected to fail. It covers the lack of room, not the order in which room is given.
