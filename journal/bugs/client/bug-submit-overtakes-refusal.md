# A waiting `submit` overtook a refused batch

- **Found by:** a model testing the operator's tools and the clients.
- **Symptom:** a batch was saved although the 64 before it were not.
- **Cause:** `submit` read which refusals the caller had seen after its wait for the window, by which time another thread had seen this one.
- **Fix:** it reads that first.
- **Test:** `submit_that_waits_for_the_window_does_not_overtake_a_refused_batch`.
- **Cost:** none.
