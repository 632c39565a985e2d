# asyncio's `Writer.close` succeeded although a cancelled `append` was refused

- **Found by:** a model testing the clients on real processes.
- **Symptom:** `asyncio.timeout` cancelled an append whose refusal had already arrived. No call raised the error.
- **Cause:** The runtime's thread marked the error as received, and the cancelled future then discarded it.
- **Fix:** The future carries an `AppendOutcome`, which the coroutine reads after its `await`. Only that marks the error.
- **Test:** `test_close_reports_the_refusal_of_a_cancelled_append`, `close_reports_an_error_that_only_an_intermediate_task_has_seen`.
- **Cost:** One small object for each asyncio append.
