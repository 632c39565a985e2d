# Slow subscribers made a fast one fail

- **Found by:** a model testing the log service.
- **Symptom:** while three subscribers of each replica read an 18 MB batch at 0.8 MB/s, another failed with `unavailable`.
- **Cause:** their copies filled the room for subscriptions. A subscriber that waited for room got no heartbeat, so its client took every
  replica for silent. Room also went by connection id, so nothing bounded the wait.
- **Fix:** a waiting subscriber gets heartbeats. Room goes to the lowest position, and then to the longest wait. After 1 s, one batch at a
  time may exceed the room.
- **Also needed:** a subscription started before its connection joined the limit. Its first batch could go uncounted, or fill a large
  socket buffer, after which a reading subscriber was reset as stalled. The limit now applies first.
- **Rejected:** heartbeats alone: slow subscribers that keep taking small batches might never leave room for a large one.
- **Test:** `fast_subscriber_gets_a_large_batch_before_slow_ones_finish`, `subscriber_that_waits_for_room_gets_heartbeats`.
- **Cost:** one more copy of a batch in memory. Behind four slow subscribers of a 20 MB batch, a fast one still waits until one finishes.
