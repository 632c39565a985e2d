# Ids that outlive their process or their log

**Two processes with one id.** A page server that was replaced while paused kept reporting, which hid the death of its
replacement.

| Option | Why not, or result |
|---|---|
| Compare the configured address with the shard map's | Wrong for two spellings of one socket, and blind to a moved DNS name. Kept as the first guess only. |
| The newest process wins | A restart of the obsolete process would win. |
| Ask which process the address leads to | Chosen. A page server probes its own mapped address each second, so the answer survives elections. A log replica learns each peer's incarnation when it connects, and drops messages of any other. |

A version-1 process states no incarnation, so it is not detected.

**Lease and writer ids.** Lease ids counted from 1, so a forced recovery granted a lost id again. Writer ids were derived
from the term, which two recoveries from the same disk share. Both now add an offset from the epoch's random id.

**Dead exclusive writers.** Closing the session with its connection would fence a live primary at each election. Expiry by
timer would fence one after any long pause. So a session ends only when it has been silent for 8 s and a shared writer asks
to open. PostgreSQL's session never expires, because a shared append would corrupt its WAL.

**Abandoned calls.** A random request key makes `open_writer` idempotent and cancellable. Fencing cannot be undone, so an
exclusive open first checks that the log commits. A lease is granted for 3 s and then extended, which also covers a client
that exits at once after its timeout. Each of these costs one more commit.
