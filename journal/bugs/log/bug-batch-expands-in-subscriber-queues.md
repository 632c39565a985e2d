# A replica queued up to 250 MB for each subscriber

- **Found by:** a model reading the fix of [a commit with 1,450,000 truncations](bug-input-commit-record-exceeds-frame-limit.md).
- **Cause:** queues were checked only between batches. Every worker gets every truncation, as 48 bytes for each 12 of the log.
- **Fix:** after each full frame, a subscriber whose connection exceeds its limit pauses. It remembers how many entries of the current position it has sent,
  and once its socket has drained, catch-up splits the batch again and skips those. The limit is 20 MiB for up to 32 subscribers, and 1 GiB for all together.
- **Test:** `subscriber_pauses_within_a_batch_and_later_gets_each_entry_once`, `replica_queues_only_a_part_of_a_commit_that_drops_1_600_000_relations`.
- **Measured:** with four paused servers and 77 MB of entries for each, the replica peaked at 461 to 462 MB before, and at 264 to 267 MB now. A first limit of 36 MiB gave 326 MB.
  The first version of the test paused no server, so the sockets kept up and it passed without the fix.
- **Cost:** one more split of such a batch for each filled queue. Subscribers that drain together share it.
- **Rejected:** a split that can be suspended would change `RecordFormat` for every custom format. Waiting for the socket inside the split would stop every other subscriber.
