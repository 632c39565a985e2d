# The snapshot of a resumed stream's end was taken for an orphan

- **Found by:** a model testing the fix of bug-old-primary-publishes-lost-metadata.md, which caused it. No release has it.
- **Symptom:** a start ended between its takeover and its first WAL. The stock primary and its stream then ran again. After the next `end-stream`, the primary had none of the unlogged rows.
- **Cause:** the check for orphaned snapshots assumed that a stock server precedes every compute primary.
- **Fix:** it applies only to snapshots that name a compute primary.
- **Test:** `start_that_fails_after_its_takeover_hides_nothing_of_a_later_stream_end`.
- **Cost:** a late upload of `end-stream`'s snapshot is not recognized, if a forced recovery has lost its WAL and a compute primary has written past it.
