# An asyncio writer reordered its batches beyond 64 calls

- **Found by:** a model testing the clients on real processes.
- **Symptom:** Of 10,000 gathered appends, about 270 were saved before their predecessors, and pages kept older values.
- **Cause:** A batch took its index when its task ran after the semaphore's grant, and the scheduler runs woken tasks in any order.
- **Fix:** A call takes its index at its first poll, and the task that frees slots admits the oldest batch. See [the
  design](../../design/client/cancellation.md).
- **Test:** `appends_keep_their_order_and_wait_for_no_suspended_call`, `submissions_keep_their_order_and_a_dropped_one_saves_nothing`,
  `test_appends_keep_their_order_beyond_the_window`.
- **Cost:** A Rust `submit` that waits and is neither polled nor dropped delays later batches.
