# `close` succeeded although every discarded batch had failed

- **Found by:** a model checking a record of requests.
- **Symptom:** after a leader change and a handled `PositionMismatch`, 0 of 100 later batches were saved, and `close` succeeded.
- **Cause:** the leader change made the sequence number ambiguous, so the mismatch ended the writer. `close` took the later `Fenced` errors
  for the refusal that the caller had seen.
- **Fix:** see bug-input-close-hides-aborted-batches.md. The writer also stays usable if the only ambiguous append expects a start that the
  log has passed, because no delayed copy of it can be saved.
- **Test:** `close_reports_every_error_that_its_own_batch_has_not_returned` and
  `writer_stays_usable_after_a_leader_change_and_a_position_mismatch`.
- **Cost:** none beyond that fix's.
