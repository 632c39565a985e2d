# Old reads of small segments exceeded `memory_limit`

- **Found by:** a model that tested real processes.
- **Symptom:** two threads that read old positions took a server to 152-170 MiB at a limit of 128 MiB.
- **Cause:** up to 64 downloads each got a thread of an unbounded blocking pool. Each thread's glibc arena keeps up to the trim threshold of 3 MiB, which `malloc_trim` does not return. The reader's cache also had a fixed size.
- **Fix:** the blocking pools are bounded, and the cache and the tail shrink to what the process measures as spare. `M_ARENA_MAX` was rejected: a worker would share an arena's lock with a thread of lower priority.
- **Test:** every cluster test now checks each page server's peak memory. The case itself needs a minute of load.
- **Cost:** a directory archive has fewer reads in flight.
