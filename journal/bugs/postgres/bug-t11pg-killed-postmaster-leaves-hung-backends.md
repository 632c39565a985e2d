# A killed postmaster left backends and their clients waiting

Found by a model testing compute nodes.

**Symptom.** After SIGKILL of a primary's postmaster, up to ten processes stayed. Their clients got neither an answer nor a closed connection.

**Cause.** The agent ends with the postmaster. The next WAL sync then panicked while it held `WALWriteLock`, and no postmaster was left to end the
processes that waited for that lock. PostgreSQL's parent-death signal only sets a flag, which that wait does not check.

**Fix.** The library's `prctl` replaces that signal with SIGKILL for every child but the logging collector. This needs no agent, so it also works
if both are killed. SIGQUIT was rejected, because its handler can block, and the postmaster normally follows it with SIGKILL.

**Test.** `signals::killed_postmaster_leaves_no_process`.

**Cost.** When the postmaster is killed, a client's connection closes without an error message.
