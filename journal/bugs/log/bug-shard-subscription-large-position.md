# `subscribe_to_shards` never passed a position with over 64 MiB of entries

- **Found by:** a model testing the clients.
- **Symptom:** Every read failed on the frame limit after a commit that dropped 1,450,000 relations.
- **Cause:** Only workers accepted partial frames.
- **Fix:** `Subscription` accepts and joins them, and discards them with their connection.
- **Test:** `partial_frames_are_joined_once_across_a_lost_connection`.
- **Cost:** The client holds one position's entries in memory.
