# A drained server with a full disk ended every lease

- **Found by:** a model testing the core on real processes.
- **Symptom:** a lease of an hour ended after `history`, for a server that held no shard.
- **Cause:** any worker's shortage counted.
- **Fix:** only that of a serving copy counts, unless the controller has excluded it so that it slows no writer.
- **Test:** `only_a_shortage_that_would_slow_writers_ends_a_lease`.
- **Cost:** an excluded copy stays out of sync until it has space or the lease ends. One that fills gradually still ends leases first.
