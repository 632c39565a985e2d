# A start that failed after its takeover hid the configuration of a later `end-stream`

- **Found by:** a model testing the move from a streamed primary.
- **Symptom:** after a refused or interrupted start and another `end-stream`, the primary had an older `postgresql.auto.conf` and `pg_hba.conf`, without an error.
- **Cause:** the takeover stored a durable state and a history entry with the files of the snapshot that it had then. Both override the files of any stock snapshot.
- **Fix:** `end-stream` deletes the states and entries that existed before it found that the log ends with the stock server's shutdown. Their nodes wrote no WAL, so they acknowledged no change.
- **Test:** `start_that_fails_after_its_takeover_hides_nothing_of_a_later_stream_end`.
- **Cost:** two more listings in `end-stream`.
