# A read cap did not limit new clients

- **Found by:** a model testing the promises.
- **Symptom:** Three new clients read 192 pages at once under a cap of 1 page a second.
- **Cause:** A client learned its cap 0.1 s after its start, and a read's pages delayed only the next read.
- **Fix:** Replicas tell whether any read cap exists. If so, a client's first read asks the leader, which divides the cap again for a new client.
  A read waits for its own pages, for up to half of its timeout.
- **Failed attempt:** Each first read claimed a full share. A model testing that fix saw 13 short-lived clients a second cut a steady reader to 5% of
  the cap. A first read now states its size.
- **Test:** `read_cap_limits_new_clients`, `first_read_of_a_client_takes_only_its_size_from_a_read_cap`.
- **Cost:** While caps exist, a first read takes one more round trip, or 1 s more without a leader. A process's last read is still not charged in full
  if it needs more than half of its timeout. A process that has exited keeps its last demand for 3 s.
