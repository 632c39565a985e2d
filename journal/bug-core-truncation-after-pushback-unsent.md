# After pushback, a writer never sent its truncation

- **Found by:** a model testing the core
- **Symptom:** A truncation behind one refused write had no outcome.
- **Cause:** After a refusal the client resent only its oldest batch until one was saved.
- **Fix:** After pushback it also resends up to the last batch that the leader could exempt: at most 256 KiB, behind at most 1 MiB.
- **Test:** `pushback_resends_the_batches_that_a_truncation_would_exempt`.
- **Cost:** A stopped writer resends up to 1.25 MiB after each refusal. Clients need the new library.
