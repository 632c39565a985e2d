# `close` succeeded although discarded batches were aborted

- **Found by:** a model testing unusual input.
- **Symptom:** two threads shared a writer. One handled a `PositionMismatch`; four batches of the other were aborted, and `close` succeeded.
- **Cause:** `close` dropped an error once any caller had seen the refusal behind it. It also ignored a `PendingAppend` that was held but
  never awaited.
- **Fix:** the writer keeps each batch's error until that batch's own `PendingAppend` returns it, and `close` returns the first that
  remains.
- **Test:** `close_reports_every_error_that_its_own_batch_has_not_returned` and `test_close_reports_a_batch_that_another_refusal_aborted`.
  The first replaces a test that required the old exception.
- **Cost:** a program that handles a refusal and ignores the batches behind it now gets `Aborted` from `close`. One uncontended lock for
  each `submit`.
