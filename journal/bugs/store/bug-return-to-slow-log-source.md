# A worker returned to a slow log source without a hedge

- **Found by:** a model looking for the cause of [2.8 s of pushback](../../measurements/where-the-time-goes-on-many-machines.md) with one relay's link capped.
- **Symptom:** in simulated time, a worker whose preferred source was behind a queue of 300 or 900 ms fell that far behind every few seconds. The leader slows writers from 250 ms,
  if the shard's other copy is as far behind, as on the relay itself.
- **Cause:** 3 s after it had left the source, the worker cancelled its working subscription and returned. No hedge can start before the primary's reply, and only a second of
  silence ended that wait.
- **Fix:** a source that replaces a working one fails if its reply takes 100 ms longer than that one's did. The longest lag is now 140 ms for each of those queues.
- **A regression:** the first fix had a fixed 100 ms. A model tester found that a server over 100 ms from every replica then changed its source every 3 s.
- **Limit:** the run on many machines was not repeated, so it may have had another cause too.
- **Test:** `return_to_a_source_that_is_still_slow_slows_no_writer` and `worker_that_is_far_from_all_replicas_returns_to_its_source`.
- **Cost:** a worker does not move to a preferred replica that is over 100 ms farther away than its current one.
