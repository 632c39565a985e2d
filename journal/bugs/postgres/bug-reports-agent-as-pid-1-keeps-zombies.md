# As PID 1, the agent reaped no orphans

- **Found by:** a model that ran a node as a container's first process.
- **Symptom:** each background command of `COPY TO PROGRAM` stayed a zombie.
- **Cause:** the agent waits only for its own children.
- **Fix:** as PID 1, every command runs on a second thread. The main thread, to which Linux gives orphans, waits only for its own children with `__WNOTHREAD`.
- **Rejected:** a forked init process. It would forward a SIGTERM that was sent to all processes, and a second signal ends the clean shutdown. A plain `wait` would take the exit status of the postmaster.
- **Test:** `first_process_of_a_container_reaps_its_orphans`.
- **Cost:** none.
