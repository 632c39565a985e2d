# Subscribers on a slow link reset each other

- **Found by:** a model testing the clients.
- **Symptom:** 16 subscribers shared a link of 48 Mbit/s, and none got a batch of 20 MB within 130 s.
- **Cause:** a replica has room for three copies of the batch. A subscriber that waited for room reset every connection that had not taken
  256 KiB within 500 ms. That subscriber began again at the next replica, and displaced another there.
- **Fix:** while a subscriber's socket is full, the replica reads `TCP_INFO` every 100 ms. 16 KiB of acknowledged output is progress.
  So are unacknowledged packets within an open receive window, for up to 5 s, because then the network delays them. A peer that does not
  read closes its window, and is reset as before. The limit of 128 MiB on all unread replies is unchanged.
- **Test:** `slow_reader_keeps_its_room_until_it_stops_reading`, `packet_loss_is_a_stall_only_after_the_delivery_timeout`.
- **Cost:** subscribers below 512 KiB/s now keep their room, so four of them with a 20 MB batch make the replica's other subscribers wait
  until one finishes. Page servers do not wait. A subscriber whose machine has failed keeps its room for 5.5 s instead of 0.5 s.
