# A random id in each term

## Problem

If a majority of disks returns older, the log continues from an earlier state in the same epoch. Only the term then tells the new records from the lost ones at the same
positions. A leader that no proven majority had elected skipped 16 to 1,039 terms, so about once in 1,000 such losses it repeated a term of the lost history. A page server with lost
records was then accepted, and served them. A replica with lost entries could match them by term and index too.

## Options

| Option | Result |
|---|---|
| A 64-bit id in `Origin` | Changes the log's entries and snapshots, the store's manifest and the subscription protocol. A client of 0.2.0 would drop the id when it resubscribes. Raft's own comparison of entries would keep the collision. |
| Skip up to 2^47 terms | A gap of a million terms marks a forced recovery, and writer and lease ids are computed from the term. Both would need new replicated state. |
| A random id in every term | Two candidates would never have the same term, so the loser of a split vote would depose the winner. |
| **The term is `sequence << 32 \| history id`** | Chosen. No format changes, and every comparison of terms gets the id, in Raft as in origins. |

The sequence does all that the term did: an election adds 1, a forced recovery a million, and ids derive from it. An election without a proven majority skips 16 to 1,039
as before, and draws a new 32-bit history id, which later terms keep. Two histories can part only at such an election, or at a forced recovery, which has a random epoch. So they
share a term about once in 4 x 10^12 losses. The history id also offsets the term's first writer and lease id.

A term below 2^32 is a bare sequence. Terms stay so until `cluster_version` is 3, because 0.2.0 would take the larger step for a forced recovery. A candidate reads that version
from the end of its log: after a restart it may not know what is committed, and a raise is proposed only once it is true.

`status` and the metric show the sequence. JSON has the whole term, which can exceed 2^53 after two forced recoveries.
