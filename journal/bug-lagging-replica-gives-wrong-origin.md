# A rebuilt page server took itself for diverged

- **Found by:** the simulator.
- **Symptom:** a wiped worker refused all reads, because its records were "not part of this log". The log was intact.
- **Cause:** the worker skipped to the leader's saved position, and subscribed at a replica that was a term behind. It took that replica's
  last term as the origin of its position.
- **Fix:** after a skip, a lineage counts only once a frame shows that its replica has saved the position.
- **Test:** one seed of the simulator, which any change to its random sequence moves.
- **Cost:** a new store waits for one heartbeat, up to 100 ms.
