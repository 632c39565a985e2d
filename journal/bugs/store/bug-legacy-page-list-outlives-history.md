# A copy from an earlier release never ended if its page list took longer than `history`

- **Found by:** a model testing the store's fixes.
- **Symptom:** with 60,000 stripes, a round trip of 5 ms and `history = "2s"`, every attempt failed with `too_old`, so the shard kept one copy.
- **Cause:** the [second fix](bug-backup-shard-copy-skips-pages.md) of the page list requested every part at the first part's position.
- **Fix:** after `too_old`, the list continues at the same cursor and the saved position. Its `oldest_readable` was already the highest of any part.
- **Test:** `list_continues_after_its_position_has_expired`, with a scripted source.
- **Cost:** one refused request and one request to the leader for each `history` that the list takes.
