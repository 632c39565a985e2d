# After pushback, a writer never sent its truncation

- **Found by:** a model testing the core
- **Symptom:** A truncation behind one refused write had no outcome.
- **Cause:** After a refusal the client resent only its oldest batch until one was saved.
- **Fix:** After pushback without any progress, it also resends up to the last batch that the leader could exempt: at most 256 KiB, behind at most 1 MiB.
- **Failed attempt:** Resending after every pushback took 7,008 requests in `pushback_reorders_nothing_and_causes_few_resends`, which allows 800.
- **Test:** `pushback_resends_the_batches_that_a_truncation_would_exempt`.
- **Cost:** A stopped writer resends up to 1.25 MiB after each refusal. Clients need the new library.
