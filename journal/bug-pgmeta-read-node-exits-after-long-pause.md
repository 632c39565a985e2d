# A read node exited after a long pause

Found by a model testing PostgreSQL under faults.

**Symptom.** After a pause or a partition of 110 s, a read node exited, and nothing was left to promote.

**Cause.** Its lease had expired and the history had passed its position, so redo could not read its pages.

**Fix.** When a read node fails, its agent asks the log whether that position has expired. If so, it starts again in the same directory, from the
newest snapshot. Any other failure still ends the command, as does a log that does not answer within the client's timeout.

**Test.** `read_node::read_node_starts_again_after_a_pause_that_outlasts_its_lease`.

**Cost.** The node's sessions end. A read node that fails while the log is unreachable exits up to 10 s later.
