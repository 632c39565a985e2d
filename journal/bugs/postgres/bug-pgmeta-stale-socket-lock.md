# A start failed on the previous server's socket lock

Found by a model running PostgreSQL under faults.

**Symptom.** A start 0.5 s after SIGKILL of the agent failed. In other runs, PostgreSQL processes outlived their nodes.

**Cause.** PostgreSQL takes any live process id in the lock for a running server. The old server may still be exiting, or the id may be reused. A server
learned of its agent's end only through the library's connection.

**Fix.** A start waits up to 30 s until the process in the lock no longer runs in the node's directory, and then removes the lock. The kernel sends the
postmaster SIGQUIT when its agent ends. The surviving processes were not reproduced, so their cause is not confirmed.

**Test.** `metadata::failed_start::start_ignores_a_socket_lock_whose_process_id_is_reused`.

**Cost.** None.
