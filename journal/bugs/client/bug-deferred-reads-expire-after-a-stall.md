# Reads failed after a worker's stall, although it had spare capacity

- **Found by:** `loaded_cluster_upgrades_one_node_at_a_time` on overloaded CPUs, where 63 reads "waited in the client".
- **Symptom:** reads failed at their timeout, seconds after the stall had ended.
- **Cause:** a stall of over a second looks like an overload, so the client defers its old reads. It sent those with pauses of up to 500 ms, however few they were.
- **Fix:** the pause shrinks until all deferred reads meet their deadline, unless that needs one under 2 ms. An overload's backlog is far too long for that, and stays deferred.
- **Test:** `stall_of_the_worker_fails_no_read_that_fits_the_timeout`. With a real server that was stopped twelve times for 1.3 s, 873 of 58,000 reads failed in this way before, and none after. The upgrade was not repeated on a starved machine.
- **Cost:** after a short overload, each client may have one more read in flight until its backlog is gone.
