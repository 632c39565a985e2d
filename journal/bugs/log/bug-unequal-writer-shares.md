# Large batches and brief sessions took the other writers' share

- **Found by:** a model testing the known issues, and a model testing the caps
- **Symptom:** For each 16 MiB batch with 1.6 s of redo, a writer of 64 KiB batches got 0 to 2 MiB. Writers that opened a session for each batch
  starved another writer, under one cap and under pushback.
- **Cause:** The large batch was admitted whenever the other writer was between a reply and its next append, and then stopped both for seconds.
  Under a cap, the lightest session went first, and a new one is always the lightest. In the fair queue, each new writer started at the virtual
  time, which therefore never advanced.
- **Fix:** Under pushback, a large batch holds its writer until another has had as many bytes. A new session waits behind those that already wait
  for its cap. A new writer's batch advances the virtual time.
- **Test:** `service::tests::clients::fairness`, in simulated time. It replaces a test on real processes, whose shares depend on the machine's
  load: there the smaller writer now got 12 to 21 MiB for each 16, mostly 14 or 15. The simulation keeps the old bound of 12 to 20 MiB for each batch.
- **Cost:** Beside a light writer, a writer of such batches waits up to 2 s after each. Under a limit that buffers nothing, that cost it 30% of
  its rate in the simulation.
