# The sweeper did not start with max_worker_processes = 2

**Found by** a model testing compute nodes.

**Symptom.** Committed pages stayed on the local disk.

**Cause.** The logical replication launcher takes a slot before the library loads.

**Fix.** The minimum is 3. The library loads before all others, so no extension can take its slots.

**Test.** `settings` expects the refusal of 2, and `retention` waits for sweeps with 3.

**Cost.** A node with the value 2 needs a higher one.
