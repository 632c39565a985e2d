# A read node exited after a long pause

Found by a model testing PostgreSQL under faults.

**Symptom.** After a pause or a partition of 110 s, a read node exited, and nothing was left to promote.

**Cause.** Its lease had expired and the history had passed its position, so redo could not read its pages.

**Fix.** When a read node fails, its agent asks the log whether that position has expired. If so, it starts again in the same directory, from the
newest snapshot. Any other failure still ends the command. The agent asks until the log answers; at first it gave up after 10 s.

**Test.** `read_node::read_node_starts_again_after_a_pause_that_outlasts_its_lease` and `expired_read_node_starts_again_after_an_outage_of_the_log`.

**Cost.** The node's sessions end. A read node that fails while the log is unreachable exits only once the log answers, or at a signal.
