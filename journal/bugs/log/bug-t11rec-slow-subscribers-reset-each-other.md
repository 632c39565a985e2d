# Subscribers on a slow link reset each other

- **State:** open. No record is lost or wrong.
- **Found by:** a model testing the clients.
- **Symptom:** 16 subscribers shared a link of 48 Mbit/s, and none got a batch of 20 MB within 130 s.
- **Cause:** a replica has room for three copies of the batch. A subscriber that waits for room resets every connection that has not taken
  256 KiB within 500 ms. That subscriber begins again at the next replica, and displaces another there.
- **Failed attempt:** the replica read `TCP_INFO` every 100 ms while a subscriber's socket was full. It took 16 KiB of acknowledged output for progress, and also
  unacknowledged packets within an open receive window, for up to 5 s. The slow subscribers then got their batch, but
  [stopped the fast ones](bug-slow-subscribers-starve-fast-ones.md), so the change was reverted. A fix also needs separate room for subscribers that keep up.
- **Test:** `slow_reader_keeps_its_room`, which is expected to fail.
