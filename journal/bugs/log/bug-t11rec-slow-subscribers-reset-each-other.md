# Subscribers on a slow link reset each other

- **Found by:** a model testing the clients.
- **Symptom:** 16 subscribers shared a link of 48 Mbit/s, and none got a batch of 20 MB within 130 s.
- **Cause:** a replica has room for three copies of the batch. A subscriber that waits for room resets every connection that has not taken
  256 KiB within 500 ms. That subscriber begins again at the next replica, and displaces another there.
- **Failed attempt:** the replica read `TCP_INFO` every 100 ms while a subscriber's socket was full. It took 16 KiB of acknowledged output for progress, and also
  unacknowledged packets within an open receive window, for up to 5 s. The slow subscribers then got their batch, but
  [stopped the fast ones](bug-slow-subscribers-starve-fast-ones.md), so the change was reverted.
- **Fix:** one slow connection at a time is exempt while it takes 64 KiB in every 2 s. So each replica always finishes one transfer, and the rest of its room stays with subscribers that keep up.
- **Test:** `slow_reader_keeps_its_room`. The run with 16 subscribers was not repeated.
- **Cost:** the other slow subscribers still reset each other until their turn, which wastes their link.
