# Sessions within max_connections ended the primary

**Found by** a model testing compute nodes.

**Symptom.** With a limit of 1,024 descriptors, the agent exited at about 430 sessions.

**Cause.** Each backend kept up to three connections to the agent, and a failed `accept` was fatal.

**Fix.** Each of the library's two sockets uses at most a quarter of the limit. Above an eighth, a connection carries one request,
and the library reconnects. A failed `accept` on any socket is repeated.

**Test.** `descriptor_limit::sessions_beyond_the_descriptor_limit_read_and_commit`.

**Cost.** Sessions above that eighth connect for each request, and have no read-ahead.
